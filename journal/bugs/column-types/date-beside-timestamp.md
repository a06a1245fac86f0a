# `fillna` of a timestamp refused a date

- **Found by:** an independent tester (a model), on connectors: `fillna_refuses_date_for_timestamp`.
- **Symptom:** `fillna(start, date('2022-01-01'))` was refused for the dates that pandas stores as timestamps.
- **Cause:** The alternatives had to have one kind.
- **Fix:** The date is midnight in the timestamp's zone, as in a comparison.
- **Cost:** Not measured.
- **Test:** `tests/model/test_time_alternatives.py`.
