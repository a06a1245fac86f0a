# A monotonic spline was not the best one

- **Found by:** An independent tester (a model), on statistics. Scripts: `monotonic_spline_is_not_best_fit`.
- **Showed:** A deviance of 548,061, where an increasing spline has 486,700.
- **Cause:** Ordered coefficients are sufficient for a monotonic curve, but from degree 3 on not necessary.
- **Fix:** The constraints are the Bernstein coefficients of the derivative on 1,024 subintervals of each piece.
  `monotonic_curves.py` projects on them by non-negative least squares, and the certificate uses the multipliers. With a
  lasso, the coefficients must also keep the curve's sign.
- **Tried:** One least-squares problem with all constraints took 13 s for 25 columns, and one of 570 random fits then
  depended on its start. Constraints are now added as they are violated, and the result is checked.
- **Cost:** Small fits took 2 to 5 times as long (0.03 to 0.26 s each). A spline with more columns than its rows
  determine is refused, where tied coefficients often hid that before.
- **Test:** `tests/programs/penalties/test_monotonic_curves.py`.
