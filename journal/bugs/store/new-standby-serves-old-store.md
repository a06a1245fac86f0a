# A new standby served an old image

- **Found by:** an independent tester (a model): `new_standby_serves_old_store`.
- **Showed:** A standby that had started just before an outage served an old image with one outdated worker of four.
- **Cause:** Any change of the head counted as a live leader, even one to an earlier revision.
- **Fix:** A head below the highest revision that the standby has read shows no live leader.
- **Cost:** None.
- **Test:** `tests/coordinator/leadership/test_quorums.py`.
