# Paused leaders counted as ended

- **Found by:** An independent tester (a model), on the fixes for stress and access. Scripts:
  `leader_pauses_fail_healthy_job`.
- **Showed:** Five pauses of 3.5 s failed a fit, although no process ended.
- **Cause:** Every change of the leader's process without SIGTERM raised the job's count.
- **Fix:** The record lists distinct process keys in place of counts, and a process that leads again removes its own.
- **Cost:** Up to five keys in the record for each resumed job. Pauses of five or more different coordinators still
  count. A job that only stalls leaders, below the limit of CPU time, is resumed without limit, as in 0.4.0.
- **Test:** `tests/coordinator/jobs/test_job_isolation.py`.
