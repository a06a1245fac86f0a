# `predict` did not find the fit's labels in CSV cells

- **Found by:** an independent tester (a model), on input files, public reports and clients:
  `input/csv_padded_labels_get_wrong_price`, `input/csv_output_label_is_read_with_apostrophe`,
  `public/csv_unquoted_na_gets_wrong_price`, `clients/predict_trims_padded_labels_in_expressions`,
  `clients/predict_reads_empty_label_as_null`, `clients/predict_refuses_column_of_na`.
- **Symptom:** Padded, escaped and empty labels, and R's `NA`, got the price of a default or a fallback.
- **Cause:** Cells were trimmed and typed without the fit, and their quotation marks were discarded.
- **Fix:** Each cell is matched with the column's levels and with the constants of every expression that reads it. Two
  readings are refused.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_csv_scoring.py`.
