# A restart forgot that the store was old

- **Found by:** an independent tester (a model): `detected_old_store_is_served_after_restart`.
- **Showed:** Without the worker that had revealed it, the store was served with 1 of 2 confirmed snapshots.
- **Cause:** Only backups read `Head.newer_node`, and a confirmation cleared it.
- **Fix:** It is saved before it is reported, each leader starts from it, and only a restore clears it.
- **Cost:** A stray worker of another cluster now needs `store restore --accept-current`, where a restart of the leader sufficed.
- **Test:** `test_detected_old_store_stays_refused_without_the_worker_that_revealed_it`.
