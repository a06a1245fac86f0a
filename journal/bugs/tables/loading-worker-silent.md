# A loading worker counted as silent

- **Found by** an independent tester (a model): `s3_loading_worker_counts_as_silent`.
- **Showed:** The first commit of 1,200 files was refused for want of a responsive worker.
- **Cause:** Its reports replaced its heartbeats, but the leader did not record them as messages.
- **Fix:** The leader records every message of an admitted worker.
- **Cost:** None.
- **Test:** `tests/shared/test_storage_errors.py`.
