# Delayed jobs exhausted the leader's memory

- **Found by:** An independent tester (a model), on stress and access. Scripts: `delayed_jobs_exhaust_leader_memory`.
- **Showed:** 60 delayed fits took over 2 GiB.
- **Cause:** Delayed jobs did not count as running, so every job started and kept its matrices.
- **Fix:** While eight jobs on a snapshot lack a holder, the others on it take their reason of delay without starting.
  One limit for all snapshots was rejected, since an absent worker would then block other datasets.
- **Cost:** Not measured.
- **Test:** `tests/coordinator/core/test_admission.py`.
