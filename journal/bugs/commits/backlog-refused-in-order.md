# A backlog could not be committed in any order

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `backlog_in_order_is_refused`.
- **Showed:** two deliveries that were copied worker by worker refused each other as `skipped_files`.
- **Cause:** arrival times were compared across workers.
- **Fix:** a file is also later if it was modified later and arrived later on each common holder. Without a common holder, one list must have both deliveries.
- **Cost:** not measured.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_backlog_that_is_copied_worker_by_worker_commits_in_order`.
