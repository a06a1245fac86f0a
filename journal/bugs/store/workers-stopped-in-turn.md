# A cold start needed the last two workers that stopped

- **Found by:** an independent tester (a model): `orderly_shutdown_needs_the_last_two_workers`.
- **Showed:** After the workers had stopped one at a time before the coordinator, five of six did not confirm the store.
- **Cause:** The quorum shrinks to two workers, of which one confirms a write.
- **Fix:** A serving leader that is stopped without any follower begins a change to a quorum of all holders, of which half confirm a write. As in any change, a cold start uses the later set, and the next write needs both sets.
  That quorum omits draining workers: another tester's `clean_shutdown_waits_for_departed_workers` showed a cold start that waited for two that had been removed.
- **Cost:** One write at such a stop. A standby that takes over then needs half of the holders for its first write. A leader that is killed writes nothing, and its store is the same as an image that lacks a write which only the last worker saw.
- **Test:** `tests/coordinator/leadership/test_quorums.py`, `test_cold_start_needs_no_particular_worker_after_an_orderly_shutdown`.
