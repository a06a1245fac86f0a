# Converged fits had no certificate because the predictor bounds were too wide

- **Found by:** an independent tester (a model), on the core and on refits: `cloglog_interaction_has_no_certificate`,
  `quartic_curve_with_lasso_is_refused`.
- **Symptom:** `product * poly(value, 2)` was `not_converged` if one product's values were 30 times the other's with cloglog, or
  100 times with logit. So were some quartic monotonic splines across long gaps.
- **Cause:** The bounds add up the extremes of all terms, which no row has together. The curvature rate reached its cap of 300, and
  the bound on a row's norm 2,000 to 16,000, so rounding errors alone left the information unproven within 1%.
- **Fix:** If a stationary round with precise sums does not stop, or four rounds stall, a pass measures the range of the predictors
  and the largest norm of a row. The proof needs them only for actual rows. Folds and term tests share this.
- **Tried:** Measuring only the predictors' range. It fixed the reported model, but not another seed of it.
- **Cost:** Only in such rounds: a pass that computes one predictor per parameter. Not measured.
- **Tests:** `test_interaction_of_levels_with_different_ranges_has_a_certificate`, `test_quartic_spline_across_gaps_is_fitted`.
