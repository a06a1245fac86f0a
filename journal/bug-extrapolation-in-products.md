# `predict` missed extrapolated rows

- **Found by** an independent tester (a model), on clients: `predict_misses_extrapolated_rows`.
- **Symptom:** Age 3 in `I((age - 40) ** 2)` was not counted.
- **Cause:** A result had only the ranges of whole terms.
- **Fix:** `operand_ranges` has those of the numbers inside products and powers. Binding does not measure the argument of
  another function, so `abs(age - 40)` still counts by the range of the term.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
