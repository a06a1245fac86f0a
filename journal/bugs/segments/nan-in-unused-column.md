# One NaN in a column that no model reads failed every fit

- **Found by:** an independent tester (a model), on workers: `nan_in_unused_column_fails_every_fit`.
- **Showed:** "A task failed 3 times on worker: ValueError".
- **Cause:** A NaN makes both extremes of a column NaN. The search for heavy tails removed them, and took the maximum of nothing. Both infinities did the same.
- **Fix:** The sample's own extremes always count.
- **Cost:** None.
- **Test:** `test_case_that_once_disagreed[NaN in an unused column]`.
