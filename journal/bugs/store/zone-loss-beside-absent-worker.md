# With one absent worker, the loss of a zone stopped all jobs

- **Found by:** an independent tester (a model): `zone_loss_beside_an_absent_worker_stops_jobs`.
- **Showed:** Jobs got `too_few_workers`, although the remaining zone had all rows.
- **Cause:** The quorum kept up to a quarter of absent workers, and counted them as survivors of a zone's loss.
- **Fix:** It also shrinks if its followers outside their largest zone could not confirm a write.
- **Cost:** With two equal zones, a worker's departure now changes the quorum, which takes two writes.
- **Test:** `tests/coordinator/leadership/test_quorums.py`.
