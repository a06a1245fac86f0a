# A variance of two wide factors cannot rise from zero

- **Found by:** A developer, from the lead of an independent tester (a model).
- **Showed:** With 24 billion claims and stated strengths of the levels, a refit kept a parent without a variance although the new rows had one. It was up to 2.4 standard errors off. That was measured after the fix of the [flat parents](flat-strengths-of-two-factors.md), which had refused such fits.
- **Cause:** A step counted only if it lowered the criterion by 1e-8. At the upper limit of a strength, no limited step does.
- **Fix:** A step that raises a variance also counts if the gradient exceeds 1% of the term's penalty.
- **Cost:** Such a refit takes a round for each factor of 20 in the strength.
- **Test:** `test_refit_raises_a_variance_from_zero`.
