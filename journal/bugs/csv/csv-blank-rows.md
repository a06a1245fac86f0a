# Rows of nulls vanished from CSV input

- **Found by:** an independent tester (a model), on input files and clients: `input/csv_single_column_drops_null_rows`,
  `clients/predict_drops_null_rows_of_csv`.
- **Symptom:** `predict` wrote 1,957 prices for 3,000 rows.
- **Cause:** Every row of empty cells counted as blank.
- **Fix:** `predict` keeps them, except at the end. Both commands count the rows that they skip.
- **Cost:** A blank row between the rows of a scored file is now refused, unless the model accepts nulls.
- **Test:** `tests/tabular/test_csv_scoring.py`.
