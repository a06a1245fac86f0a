# A monotonic spline of a column with a few huge values was refused

- **Found by:** An independent tester (a model), on fits. Script: `monotonic_spline_refuses_large_values`.
- **Showed:** `increasing(bs(x, df=5))` was `ill_conditioned` if 20 rows had 999,999,999. 0.4.0 fitted it.
- **Cause:** The solver works in differences of coefficients, and those of the last interval then have nearly equal
  columns. The certificate also assumed that each column reaches 1 in some row.
- **Fix:** The certificate decomposes the information of the coefficients, and has the rows' range of each small column.
  The projection adds a ridge of 1e-12 to the dependent differences. The curve's total rise bounds that ridge's effect,
  which becomes part of `drift_bound`.
- **Tried:** Forming the projection from its multipliers. They cancel, and 6 of 50 random fits stayed refused. So did
  6 of 100 with one threshold for the curvature of a tangency; a projection that leaves a score now tries higher ones.
- **Cost:** One more pass for a monotonic spline of degree 3 or more.
- **Test:** `test_spline_with_one_distant_value_is_fitted` in `tests/programs/penalties/test_monotonic_curves.py`.
