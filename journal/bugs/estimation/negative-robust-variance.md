# A robust variance of 0 became negative

- **Found by:** An independent tester (a model), on statistics. Scripts: `robust_fit_ends_in_internal_error`.
- **Showed:** Four of eight robust fits with a constant level failed with an internal error.
- **Cause:** The sandwich was a product of three matrices, which rounding can make indefinite.
- **Fix:** Every covariance is kept as a root.
- **Cost:** Not measured.
- **Test:** `tests/programs/inference/test_sandwich.py`.
