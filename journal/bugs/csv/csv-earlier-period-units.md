# CSV output refused the periods of pandas before 2.2

- **Found by:** an independent tester (a model), on the fixes to reading input: `minor_false_refusals`.
- **Symptom:** `predict` refused an unused column with the frequency `A-DEC`.
- **Cause:** pandas has renamed seven units, and no longer parses the earlier names.
- **Fix:** They are translated.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_parquet_input.py`.
