# `<` ignored the order of a categorical of numbers

- **Found by:** an independent tester (a model), on the last changes, as a lead on descending years.
- **Symptom:** With the fiscal months 10, 11, 12, 1, 2, `x >= 12` selected one month, and pandas three.
- **Cause:** Only text has an order in a model.
- **Fix:** A frame's ordered categories that do not ascend refuse `<` and `>`. Parquet keeps no order of numbers, so a
  dataset still compares their values.
- **Cost:** That refusal.
- **Test:** `tests/notebook/test_frame_types.py`.
