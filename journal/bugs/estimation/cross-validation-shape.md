# Cross-validation used the shape of all rows

- **Found by:** An independent tester (a model), on clients. Scripts: `cross_validation_leaks_estimated_shape`.
- **Showed:** The held-out log-likelihood was 3.2 too high.
- **Cause:** Every fold kept the shape that the held-out rows had helped to estimate.
- **Fix:** Each fold alternates its own shape with its rounds.
- **Cost:** Such folds no longer share passes. Not measured.
- **Test:** `tests/programs/newton/test_estimated_shape.py`.
