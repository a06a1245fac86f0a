# Pieces kept the rows that a Delta table had deleted

- **Found by:** An independent tester (a model), on the operator's tools, and another on histories.
- **Scripts:** `operator/pieces_keep_deleted_delta_rows`, `history/pieces_keep_deleted_delta_rows`.
- **Symptom:** After a live file was split onto another worker, its deletion never reached a snapshot.
- **Cause:** The block stayed held through its pieces.
- **Fix:** A commit ignores the pieces of a file that a Delta log or a Databricks marker has removed. A job compares a
  digest of the live paths with the committed one, so it also notices a removal after `VACUUM`.
- **Cost:** An inventory has a hash for each removed path without a file. While a block has only pieces, a commit
  visits every file of the tables.
- **Test:** `tests/coordinator/test_scanned_commits.py`.
