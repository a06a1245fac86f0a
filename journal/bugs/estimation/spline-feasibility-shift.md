# A quartic monotonic spline with a lasso was refused across long gaps

- **Found by:** Random models, run after the fix of `quartic_curve_with_lasso_is_refused`.
- **Showed:** 5 of 363 random quartic models across gaps were `not_converged`, all with a lasso, and 59 of 60 with little noise.
- **Cause:** The projection zeroes and shifts differences by its allowance for rounding. For nearly dependent ones, that moved the
  curve by up to 7 standard errors.
- **Fix:** If the final values leave a residual above 1e-6, the projection is repeated with a thousandth of the allowance, and the
  one with the smaller error is used. The certificate still sees that error. All of those models now have one.
- **Tried:** An equal shift of all differences fixed one of the five.
- **Cost:** Not measured.
- **Test:** `test_quartic_spline_across_gaps_is_fitted_with_a_lasso` in `tests/programs/penalties/test_monotonic_curves.py`.
