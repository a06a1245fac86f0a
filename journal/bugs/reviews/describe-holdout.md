# `describe --where` included the holdout

- **Found by** an independent tester (a model), on clients: `describe_where_leaks_holdout`.
- **Symptom:** It had 15,674 rows, and the fit 12,503.
- **Cause:** `where` replaced the combined condition.
- **Fix:** It replaces only the model's `where`.
- **Cost:** not measured.
- **Test:** `tests/end_to_end/jobs/test_result_outcomes.py`.
