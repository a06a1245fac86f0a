# A monotonic spline of degree 5 did not converge

- **Found by:** An independent tester (a model), on fits. Script: `monotonic_quintic_spline_does_not_converge`.
- **Showed:** `decreasing(bs(x, df=20, degree=5))` of a U-shaped effect was `not_converged` after 200 rounds.
- **Cause:** On a long flat part, the projection left a violation within its own rounding allowance, but beyond the one
  of `Penalty.project_estimate`. That zeroed the curve's differences of the wrong sign, and so undid every step.
- **Fix:** Both use `CurveConstraints.is_feasible`. The projection adds as much of its allowance to each difference as
  that needs, and the certificate sees the addition as a residual.
- **Tried:** Refining fewer of the weak tangencies. It changed nothing.
- **Cost:** Not measured.
- **Test:** `test_quintic_spline_with_a_long_flat_part_is_fitted` in `tests/programs/penalties/test_monotonic_curves.py`.
