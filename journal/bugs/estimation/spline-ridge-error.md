# Quartic monotonic splines across gaps had no certificate

- **Found by:** An independent tester (a model), on refits. Script: `quartic_curve_with_lasso_is_refused`, and its lead.
- **Showed:** About 0.8% of random monotonic models were `not_converged`.
- **Cause:** The ridge on nearly dependent differences was centered at zero, so its error bound never fell.
- **Fix:** It is centered at the round's estimate. Three of four reported models now agree with a NumPy reference.
  A ridge of 1e-16 or 1e-18 at zero fixed only one or two.
- **Later:** The fourth model, and the script's with a lasso, needed [measured row norms](wide-predictor-bounds.md).
- **Cost:** Not measured.
- **Test:** `test_quartic_spline_across_gaps_is_fitted` in `tests/programs/penalties/test_monotonic_curves.py`.
