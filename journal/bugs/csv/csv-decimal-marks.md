# `predict` mixed and misread decimal marks

- **Found by:** an independent tester (a model), on clients: `clients/predict_output_mixes_decimal_marks`,
  `clients/predict_ignores_decimal_commas_of_unused_columns`.
- **Symptom:** `12.500` was read as 12.5, and prices were up to 94% too low.
- **Cause:** The mark was detected, and rewritten, only in the model's columns.
- **Fix:** All columns decide the mark. CSV output keeps the input's delimiter, mark and cells.
- **Cost:** The output of a semicolon file has semicolons, not commas.
- **Test:** `tests/tabular/test_csv_scoring.py`.
