# `terms --add` read new columns without their types

- **Found by:** an independent tester (a model), on the fixes to reading input: `terms_add_ignores_column_type`,
  `terms_add_compares_code_points`.
- **Symptom:** p = 0.50 instead of 3e-145.
- **Cause:** The scored design had only the column types of the fit.
- **Fix:** Each candidate carries the types with which it was bound.
- **Cost:** Not measured.
- **Test:** `tests/model/test_text_labels.py`.
