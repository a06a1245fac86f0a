# Times that end in ` UTC` or ` +0100` were refused

- **Found by:** an independent tester (a model), on clients, as a lead.
- **Symptom:** `predict` refused such timestamps in a CSV file.
- **Cause:** They are not ISO 8601.
- **Fix:** The parser of text as a time accepts both. The text itself is unchanged.
- **Cost:** One regular expression for each distinct text; not measured.
- **Test:** `tests/tabular/test_csv_scoring.py`.
