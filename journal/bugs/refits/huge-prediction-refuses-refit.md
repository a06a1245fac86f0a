# One huge prediction refused a refit

- **Found by:** an independent tester (a model), on the core.
- **Shown:** `one_large_value_refuses_refit`: an age of 999 in a cubic gave `invalid_value` without a file, after the fit had
  converged.
- **Cause:** The squared residuals of [the parts](diluted-delivery.md) overflowed under the previous fit.
- **Fix:** Residuals and variances are capped like the means. The result is saved, and its broken limit names the file.
- **Cost:** Not measured.
- **Test:** `test_one_huge_prediction_breaks_a_limit_and_names_its_file`.
