# A restart lost the samples of an early task

- **Found by:** a review of the code (a model).
- **Showed:** After a commit and a restart, a worker had no saved sample of a file that it had [hashed early](../../night-decoding.md). A leader without its index would have had that file read again.
- **Cause:** The early task leaves the write to the commit's task, which wrote only if it had hashed a file itself.
- **Fix:** The commit's task also writes if an early task has left samples unwritten.
- **Cost:** One unsynced write in such a commit, as before the early task existed.
- **Test:** `tests/worker/test_early_hashes.py`, `test_early_samples_outlast_a_restart_after_their_commit`.
