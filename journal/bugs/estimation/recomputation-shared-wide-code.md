# A recomputation repeated the mistakes of a wide fit

- **Found by:** an independent tester (a model), whose wrong strengths and frozen effects passed `verify --recompute`.
- **Showed:** It took the strengths as given, the standard errors from the fit's code, and a frozen refit's offset from the function that had built it.
- **Fix:** It tests the gradient of REML at the saved strengths, on its own sums. It solves for the variances of two coefficients of each term, the most precise and a random one, by conjugate gradients on
  NumPy's products, for which the fit's matrix is only a preconditioner. It sums a frozen refit's deviance with the offset, and with the levels of `evaluate`.
- **What is still shared:** The traces of that gradient and the other standard errors come from the fit's matrix code. The solved variances test that matrix, but not an error in a single other entry. A lower maximum is stationary, and passes.
- **Cost:** On a frame of 400,000 rows, a recomputation takes 0.31 s instead of 0.18 s with one factor, and 0.71 s instead of 0.37 s with two (medians of three runs' CPU time).
- **Test:** `tests/programs/wide/test_recomputation.py`, which plants each mistake in the code that both use.
