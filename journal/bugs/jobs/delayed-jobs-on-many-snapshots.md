# Delayed jobs on many snapshots exhausted memory

- **Found by:** An independent tester (a model), on the fixes for stress and access. Scripts:
  `delayed_jobs_on_many_snapshots_exhaust_memory`.
- **Showed:** With one worker down, each fit on one of ten snapshots took 50 MiB of the leader.
- **Cause:** The limit of eight started, delayed jobs applied to each snapshot separately.
- **Fix:** A delayed job counts for each snapshot of its dataset that has one of up to eight sampled unreachable blocks.
  One limit for the dataset would delay jobs whose rows are all reachable. Commits are exempt.
- **Cost:** Not measured. Snapshots that lack different files still have eight jobs each.
- **Test:** `tests/coordinator/core/test_admission.py`.
