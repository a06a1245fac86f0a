# A snapshot of 0.4.0 lacked the order of fastparquet's categoricals

- **Found by:** an independent tester (a model), on input, as a lead.
- **Symptom:** `risk >= 'medium'` omitted `high` in a new fit.
- **Cause:** A snapshot's schema is immutable, and 0.4.0 did not read that order.
- **Fix:** If the schema has no order for text that `<` or `>` compares, workers report the orders of their files.
  Contradictory ones are refused. The levels of a factor keep the snapshot's order.
- **Cost:** One exchange that decodes no column, for each such column without a saved order; not measured.
- **Test:** `tests/blocks/metadata/test_file_orders.py`.
