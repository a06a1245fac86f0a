# A crash after a write lost its audit line

- **Found by:** An independent tester (a model), on stress and access. Scripts: `lost_store_response_loses_audit_line`.
- **Showed:** A fit was deleted, and no line said so.
- **Cause:** The line followed the write.
- **Fix:** The write saves its line in the store's head, and the next leader logs that again.
- **Cost:** A line may appear twice, the second time with `is_replayed`.
- **Test:** `tests/coordinator/jobs/test_job_isolation.py`.
