# A wide fit kept a variance at 0 that its dense form does not

- **Found by:** an independent tester (a model) for a Tweedie model, and a developer for one of 200 random models.
- **Showed:** A factor had no degrees of freedom instead of 1.25, or 0.16. The fits were 0.65 and 0.14 standard errors apart.
- **Cause:** A variance of 0 could not be left. With two factors, the completion overstates a term's information, and at 0 the probes' noise exceeds that error.
  With a heavy tail, the Pearson dispersion is higher at 0, which confirms the 0; the dense fit comes from a low dispersion and stops at the other solution.
- **Fix:** If the gradient at 0 is within the size of those errors, the term is searched once more from a tenth of its degrees of freedom, with exact steps.
- **Cost:** Those two fits take 12 rounds instead of 7, and 14 instead of 12. The margin is in degrees of freedom for each row, so a fit of many rows has no such search.
- **Test:** `test_two_factors_choose_the_dispersion_of_the_dense_form`, `test_small_variance_that_the_completion_hides_is_found`.
