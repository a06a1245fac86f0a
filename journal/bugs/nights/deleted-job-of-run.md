# A run could publish a job that was being deleted

- **Found by:** an independent tester (a model), as a lead from the code. It was not reproduced on a cluster.
- **Showed:** The published result would have had no document.
- **Cause:** `delete` checked that no model keeps the job before it waited for its locks.
- **Fix:** The check is made under the store's write lock.
- **Cost:** None.
- **Test:** `tests/coordinator/runs/test_run_write.py`.
