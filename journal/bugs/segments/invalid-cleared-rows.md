# Invalid values in excluded or overridden rows changed a fit

- **Found by:** an independent tester (a model), on refits: `excluded_nulls_skew_fit`, `excluded_nulls_skew_every_night`,
  `overridden_exposure_skews_fit`, `excluded_zeros_refuse_logarithm`.
- **Showed:** With `where = "cancelled == 0"` and null ages in the cancelled rows, a certified fit was 4.5 standard errors off. With zeros
  below a logarithm, it did not converge.
- **Cause:** A segment's slots stand for all rows, with zeros in the sparse columns, and the copies in the sparse table are subtracted.
  Nothing had validated those *cleared rows*. The two copies of a null had different placeholders, and the test of the cancellation passed for NaN.
- **Fix:** Cleared rows are validated like any others before they are subtracted, in the sums and in the passes of the binding. An error, or a
  result that is not finite, makes the worker read the files. A gradient gets the test of the cancellation too. The worker then packs the
  rows again, with the condition's column outside the sparse table; it had recorded that column as a response, which prevented that.
- **Cost:** See [the fast paths](../../fast-paths.md#what-it-costs).
- **Test:** `programs/test_path_agreement.py`, `worker/test_segment_lifecycle.py`.
