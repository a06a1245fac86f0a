# Saved coefficients did not reproduce their fit

- **Found by:** An independent tester (a model), on statistics. Scripts: `raw_polynomial_gives_wrong_predictions`.
- **Showed:** `poly(year, 6, raw=True)` passed `verify`, and `predict` was 38% off.
- **Cause:** The fit uses shifted powers. The coefficients of the unshifted ones cancel beyond the precision of float64.
- **Fix:** `check_coefficient_precision` refuses such a fit, and names `poly()` without `raw`, which is the same model.
  Saving the working estimate would repair only `predict`, and not the coefficients that users copy. A covariance that
  overflows is refused too.
- **Cost:** Those models are refused. Their saved results of earlier releases keep their wrong predictions.
- **Test:** `tests/programs/test_uncentred_terms.py`.
- **Open:** `C(a):poly(year, 2, raw=True)` without main effects is `ill_conditioned`, as in 0.4.0: its condition number is
  5.7e12. The model lacks each level's constant, so its powers cannot be shifted. By arithmetic, `year * (year - mean)`
  would still reproduce the intercept to a relative 2e-6, which exceeds the limit too.
