# `evaluate --where` on a 0.4.0 fit ordered text by code point

- **Found by:** an independent tester (a model), on the fixes to reading input: `evaluate_where_legacy`.
- **Symptom:** `risk >= 'medium'` selected 995 rows, not 2,038.
- **Cause:** The expressions of an evaluation had the reading of the saved terms.
- **Fix:** `--where` and `--by` read columns as a new fit does. A column that selected the fitted rows keeps the saved
  reading, so that a condition can select their complement.
- **Cost:** Such a column is interpreted twice; not measured.
- **Test:** `tests/compatibility/test_legacy_columns.py`.
