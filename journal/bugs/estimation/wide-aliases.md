# Shrunk slopes of a large number are refused beside a wide factor

- **Found by:** An independent tester (a model).
- **Showed:** `not_converged` for a mileage, and `aliasing` with an untrue cause for a sum insured.
- **Cause:** Only the penalty determines the difference of the slopes' sum and the number's own column, and it was below the rounding error of the information.
- **Fix:** `dense_aliases.py` adds a penalty that keeps the estimate, and corrects the covariance and the criterion exactly.
- **Cost:** One QR and one SVD of the aliases for each trial of the search.
- **Test:** `test_directions_that_only_the_penalty_determines_have_one_result`.
