# A new leader confirmed a write that no quorum had saved

- **Found by:** an independent tester (a model): `failover_confirms_writes_without_the_quorum`.
- **Showed:** A run that waited with `too_few_workers` succeeded after a failover, with one worker of four. An old image then lost its night.
- **Cause:** Each leadership began without a decision to wait for. Only a request with a receipt waited for an earlier leader's write.
- **Fix:** A leadership treats the last revision of its predecessor as an unconfirmed decision. That replaces the rule for receipts. A `store confirm` without any worker confirms that revision.
- **Cost:** After a change of leader with too few workers, even results that were confirmed earlier wait for workers or for `store confirm`.
- **Test:** `tests/store/test_cluster_restore.py`.
