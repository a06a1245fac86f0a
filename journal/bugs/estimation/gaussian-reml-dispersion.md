# Gaussian `credibility=auto` is not REML beside a stated credibility

- **Found by:** An independent tester (a model).
- **Showed:** A strength of 31.5 against 59.4, and a standard error 16% off.
- **Cause:** The dispersion was the deviance over the residual degrees of freedom. That equals REML's only if every strength is at its maximum.
- **Fix:** It is the penalized deviance over the rows less the unpenalized parameters.
- **Cost:** None.
- **Test:** `test_gaussian_strength_beside_a_stated_one_maximizes_reml`.
