# The strengths of two wide factors alternate for ever

- **Found by:** An independent tester (a model).
- **Showed:** `not_converged` after 200 rounds, with a remedy that could not help.
- **Cause:** A reversal halved the step limit only down to ten times the tolerance.
- **Fix:** Each strength has its own gain, which the secant lowers at a reversal. The completion's steps and the exact ones share it.
- **Cost:** None. The script's fit takes 7 rounds.
- **Test:** `test_two_factors_beside_smooth_terms_converge`.
