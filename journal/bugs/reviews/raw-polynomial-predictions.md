# Saved coefficients did not reproduce their fit

- **Found by:** An independent tester (a model), on statistics. Scripts: `raw_polynomial_gives_wrong_predictions`.
- **Showed:** `poly(year, 6, raw=True)` passed `verify`, and `predict` was 38% off.
- **Cause:** The fit uses shifted powers. The coefficients of the unshifted ones cancel beyond the precision of float64.
- **Fix:** `check_coefficient_precision` refuses such a fit, and names `poly()` without `raw`, which is the same model.
  Saving the working estimate would repair only `predict`, and not the coefficients that users copy. A covariance that
  overflows is refused too.
- **Cost:** Those models are refused. Their saved results of earlier releases keep their wrong predictions.
- **Test:** `tests/programs/inference/test_uncentred_terms.py`.
- **Open:** `C(a):poly(year, 2, raw=True)` without main effects is `ill_conditioned`, as in 0.4.0: its condition number is
  5.7e12. The model lacks each level's constant, so its powers cannot be shifted. Two other bases of the same span were tried in NumPy.
  `year * (year - mean)` gives 1.3e12, above the limit of 1e10. Shifted main effects with reduced interactions give 9.8e6, but
  `get_coefficient_transform` needs the same cells in the working and the written terms, so that was not built. Adding
  `poly(year, 2, raw=True)` to the formula selects that basis: its predictions equal a QR fit's to 4e-11. Centring the year
  is another model, with predictions 1% away.
