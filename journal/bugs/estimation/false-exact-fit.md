# A fit with real residuals was declared exact

- **Found by:** An independent tester (a model), on statistics. Scripts: `start_gives_zero_standard_errors`.
- **Showed:** A gamma fit from a start in other units had standard errors of 0. A Gaussian response of 1e13 with
  residuals of 1 had a `drift_bound` of 0.
- **Cause:** After a large shift, the Pearson statistic is a difference of huge terms, and a negative one counted as 0.
  Residuals of 1,024 rounding errors counted as none.
- **Fix:** The statistic plus its rounding error must be small, and the residuals within 64 rounding errors of the
  user's predictor.
- **Cost:** Residuals of 64 to 1,024 rounding errors are now refused as `not_converged`, as slightly larger ones were.
- **Test:** `tests/programs/newton/test_rounding.py`.
