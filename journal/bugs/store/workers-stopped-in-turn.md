# A cold start needs the last two workers that stopped (open)

- **Found by:** an independent tester (a model): `orderly_shutdown_needs_the_last_two_workers`.
- **Showed:** After the workers had stopped one at a time before the coordinator, five of six did not confirm the store.
- **Cause:** The quorum shrinks to two workers, of which one confirms a write.
- **Fix:** None; see [the quorum](../../write-quorum.md#what-remains). The error `starting` now names the absent workers, and the manual gives the order of a shutdown.
- **Cost:** None.
- **Test:** A strict `xfail` in `tests/coordinator/leadership/test_quorums.py`.
