# A fold with a monotonic spline did not converge

- **Found by:** An independent tester (a model), on fits. Scripts: `monotonic_spline_refuses_folds`,
  `monotonic_spline_refuses_large_values`.
- **Showed:** `increasing(bs(v, df=5))` of a lognormal column with five folds was `not_converged`.
- **Cause:** The adjustment of a long step left the constraints. Zeroing the curve's negative differences then gave a
  direction along which the deviance rose, and folds have no line search.
- **Fix:** Such a step is only shortened, which keeps it feasible. The script's fold now has a held-out deviance of
  1e49: the best monotonic curve rises steeply beyond the training rows. A steeper one is still `not_converged`.
- **Remains:** The second script. With one distant value the information is singular, and only the constraints determine
  the curve. In two of four samples the optimum had no tied coefficients there, so leaving ties out of the certificate
  would not suffice. Returning to ordered coefficients would restore a wrong answer.
- **Cost:** Not measured.
- **Test:** The last two of `tests/programs/test_monotonic_curves.py`; one is `xfail`.
