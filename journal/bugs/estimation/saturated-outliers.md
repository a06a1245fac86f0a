# A smooth term was refused for an outlier without a claim

- **Found by:** An independent tester (a model).
- **Showed:** `s(age)` was refused for one claim-free age of 99,999 among 700,000 rows, and for one of 10⁸ among 4,000.
- **Cause:** The smoothest penalized column is nearly straight on all other rows, so only the outlier tells it from the straight column. Once the fit has taken that row's information, the two are nearly collinear, and the rounding bounds grow with the condition number.
- **Fix:** One pass, only with an outlier, finds whether the outlying rows all have a response of 0, or all 1 in a binomial model. That column of `s` then loses its slope between the inner knots. The straight column has no penalty, so the model is the same.
  The design saves the choice as `has_saturated_outliers`, and an earlier design keeps its columns.
- **Not built:** A proof that leaves out saturated rows. It would have certified the first case and left the condition number. One basis for both kinds of outlier has a penalty that is not diagonal.
- **Result:** `s(age)` fits with ages of up to 10¹⁰ among 4,000 rows, and up to 10⁸ among 700,000, for three seeds each.
- **What failed:** The new columns are collinear while the outlier still has information. In `te` at 10⁶ ranges the first rounds diverged, so three of four seeds were refused either way. In `s` at 10⁹ and 10¹¹ ranges, five of eight were refused instead of two.
  So surfaces, and curves beyond 3·10⁸ ranges, keep their columns.
- **What remains:** Those cases [keep their limits](../../smooths.md#outliers), and an `xfail` test. They need columns that change during the fit.
  A refit keeps the columns, so it can be refused if such an outlier later has a claim. A new fit chooses again.
- **Cost:** The outlier's predictor falls by about 1 in each round: 11 rounds for 99,999, and 25 for 10⁸. For an age of 9,999, which fitted before, 700,000 rows take 5 or 6 rounds instead of 3 or 4.
- **Test:** `test_curve_of_many_rows_with_a_claim_free_outlier_fits` and `test_distant_outlier_at_a_boundary_of_the_response_fits`.

An independent tester (a model) found that the new columns got 9 of 12 Tweedie fits with an age of 9,999 refused, where 0.6.0 refused 4. Beside the outlier, the estimate and the strength converged linearly, and the eighth such round counted as a stall.
A round that lowers the predicted decrease by a tenth no longer ends a fit, and 16 of 16 seeds fit (`test_tweedie_curve_with_a_claim_free_outlier_fits`). A new fit that is still refused is repeated once with the plain columns.

Of the tester's first 100 random cases, 5 are refused: three with `ti` beyond 10⁷ ranges, as in 0.6.0, and two with outliers on both sides. Release 0.6.0 fits those two, and they were refused before this change too. Their cause is not known, and an `xfail` test has such a case.
