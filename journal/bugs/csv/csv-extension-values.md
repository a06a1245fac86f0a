# `predict` wrote a period as its ordinal

- **Found by:** an independent tester (a model), on clients: `predict_csv_writes_period_ordinals`.
- **Symptom:** 2024-01 became 648 in CSV, and a UUID column refused the output.
- **Cause:** An extension type's storage was cast to text.
- **Fix:** pandas formats periods, and the other types are converted as a model reads them.
- **Cost:** None.
- **Test:** `tests/tabular/test_parquet_input.py`.
