# Results that waited to be saved exhausted the leader's memory

- **Found by:** A developer (a model), when the control of `delayed_jobs_exhaust_leader_memory` failed at its threshold.
- **Showed:** With 40 fits of 1,000 parameters on three cores, the leader reached 1,845 MiB. Up to 17 fits that had
  finished were reported as `queued`.
- **Cause:** A job left the eight running ones when its program ended. Results are encoded and saved one at a time,
  so they accumulated whenever that was slower than fitting.
- **Fix:** A job counts as running until its result is saved. The same run then peaks at about 1,400 MiB.
- **Cost:** While eight results wait for a full store, further jobs of their priority and size stay queued. Throughput
  was not measured.
- **Test:** `tests/coordinator/jobs/test_job_isolation.py`.
