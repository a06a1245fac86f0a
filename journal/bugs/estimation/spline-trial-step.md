# A fold with a monotonic spline did not converge

- **Found by:** An independent tester (a model), on fits. Script: `monotonic_spline_refuses_folds`.
- **Showed:** `increasing(bs(v, df=5))` of a lognormal column with five folds was `not_converged`.
- **Cause:** The adjustment of a long step left the constraints. Zeroing the curve's negative differences then gave a
  direction along which the deviance rose, and folds have no line search.
- **Fix:** Such a step is only shortened, which keeps it feasible. The script's fold now has a held-out deviance of
  1e49: the best monotonic curve rises steeply beyond the training rows. A steeper one is still `not_converged`.
- **Cost:** Not measured.
- **Test:** `test_fold_without_the_largest_values_converges` in `tests/programs/penalties/test_monotonic_curves.py`.
