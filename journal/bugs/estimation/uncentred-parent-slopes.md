# Uncentred slopes by a parent were refused with many claims

- **Found by:** an independent tester (a model); it was a known issue.
- **Showed:** `year + C(district, credibility=auto):year` beside `within=[district]` had no certificate with 92 million claims.
- **Cause:** The districts offset their slopes times 2,015, so their strength is 7e-5. Only that strength separates their mean from the intercept. The inverse was inflated by 1.3e11, and the bound on its rounding was 10%.
- **Fix:** That mean is 0 at the minimum, so a term with shrunk slopes of its own factor has the constraint of `mrf`. The mean's variance, 1 / (strength × levels), is added to the results afterwards.
- **Cost:** None was measured. Other terms are unchanged.
- **Test:** `test_uncentred_slopes_of_a_parent_fit_with_many_claims`, with up to 1.8 billion claims and two factors.
