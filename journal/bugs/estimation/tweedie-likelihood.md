# A Tweedie power near 1 had no likelihood

- **Found by:** An independent tester (a model), on statistics. Scripts: `tweedie_near_power_one_has_no_likelihood`.
- **Showed:** `log_likelihood`, `aic` and `bic` were null at powers up to 1.01.
- **Cause:** SciPy's `log_wright_bessel` is not finite for some arguments at large shapes.
- **Fix:** Those arguments use the series in log space. Below a power of about 1.001 the grid is too coarse for
  continuous amounts, which `log_likelihood_error` reports.
- **Cost:** Not measured.
- **Test:** `tests/programs/inference/test_likelihood.py`.
