# A cancelled overwrite became complete in a full store

- **Found by:** an independent tester (a model): `full_store_keeps_cancelled_overwrite`.
- **Showed:** The store was full when `predict --overwrite` saved its result. After the job was cancelled and deleted, its output counted as complete, and the earlier one was deleted.
- **Cause:** A published record without a job counts as complete. The background write that withdraws it could not use the store's reserve, and nothing ordered it before the deletion.
- **Fix:** That write uses the reserve, and the deletion of an unsuccessful job makes it first.
- **Cost:** None.
- **Test:** `test_output_of_a_cancelled_job_stays_abandoned_after_its_deletion` in `tests/coordinator/jobs/test_repeated_requests.py`.
