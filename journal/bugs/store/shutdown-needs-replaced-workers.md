# A clean shutdown made the cold start wait for replaced workers

- **Found by:** an independent tester (a model): `shared_shutdown_needs_replaced_workers`.
- **Showed:** In a cluster with only shared datasets, workers were replaced and then stopped. After a SIGTERM of the leader, the cold start waited for the former workers.
- **Cause:** A shutdown widens the quorum to all holders, and those of a shared dataset include workers that are gone.
- **Fix:** Such a cluster keeps its saved quorum, which follows its connected workers.
- **Cost:** If its workers stop one at a time, the cold start needs the last of them.
- **Test:** `test_cold_start_after_a_shutdown_needs_no_replaced_worker_of_shared_datasets` in `tests/coordinator/leadership/test_quorums.py`.
