# Intervals of raw polynomials were noise

- **Found by** an independent tester (a model), on the report: `raw_polynomial_has_wrong_intervals`.
- **Symptom:** 14 of 15 intervals were wrong.
- **Cause:** A quadratic form in the covariance cancels.
- **Fix:** Such a fit saves `covariance_root`. An earlier result has no interval where rounding dominates.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
