# Curves ended inside the fitted range

- **Found by** an independent tester (a model), on clients and the report: `curve_omits_outer_step`,
  `per_value_tables_omit_most_of_range`.
- **Symptom:** Up to 85% of the policies had no row.
- **Cause:** The inverse of a capped or stepped term was taken for the range of its column.
- **Fix:** An end must have the variables of every possible row beyond it. Otherwise it is widened, or the terms stay
  variables.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
