# A standby took an old image for the store that it had followed

- **Found by:** an independent tester (a model): `standby_serves_old_store`, `etcd_elections_confirm_old_store`.
- **Showed:** One outdated worker of four confirmed an old image of etcd.
- **Cause:** The image's head replaced the later revision that the standby had seen. A head that lasted for 24 polls counted as a live leader's, although each election extends the lease in an image.
- **Fix:** A followed revision only rises, and the store must have all of them. The polls must be in one Raft term, and a standby forgets everything after 15 s without a read.
- **Cost:** After an outage of etcd of over 15 s, a new leader needs the workers of a cold start.
- **Test:** `tests/coordinator/leadership/test_quorums.py`.
