# A mostly zero `uint64` column failed a severity fit

- **Found by:** an independent tester (a model), on workers: `unsigned_amount_fails_severity_fit`.
- **Showed:** "A task failed 3 times on worker: AssertionError".
- **Cause:** Joining the column's batches narrowed its values to a signed type, which could then not be joined with its `uint64` zero.
- **Fix:** `join_columns` keeps a `uint64`, as the segment's other columns do. That also covers joins of segments, and late claims.
- **Cost:** Eight bytes for each such value in the sparse table, instead of two or four.
- **Test:** `test_case_that_once_disagreed[unsigned amount]`.
