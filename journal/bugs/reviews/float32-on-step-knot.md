# A `float32` and its decimal were on different sides of a step

- **Found by:** An independent tester (a model), on results, as a lead.
- **Showed:** With `bs(x, degree=0)`, the tables and `predict` gave 0.6 the price of the band below that of the fitted
  `float32` 0.6.
- **Cause:** The quantile knot was 0.60000002.
- **Fix:** A quantile knot at a jump is the smaller of a `float32` and its decimal of up to six digits. No fitted row
  changes its band. Saved knots stay.
- **Cost:** Not measured.
- **Test:** `tests/results/test_prices.py`.
