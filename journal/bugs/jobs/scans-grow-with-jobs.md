# Scans cost the workers times the square of the jobs

- **Found by:** a review of release 0.6.0 (a model), with the core alone.
- **Showed:** With 800 workers, opening 20, 40 and 80 jobs took 0.9, 3.5 and 14.6 s of the leader's time. A new leader opens all unfinished jobs.
- **Cause:** Each job scanned every worker, and each reply visited and sorted all jobs.
- **Fix:** Jobs [share scans](../../leader-messages.md#scans). A worker's message, connection or disconnection visits no queued job, unless it ends a scan or a delay.
- **Cost:** In a large cluster, a job may start from a scan that is a few seconds old. If a file has moved since, one task fails before the job scans again.
- **Test:** `test_events_of_a_worker_cost_the_same_for_any_number_of_queued_jobs` in `tests/coordinator/core/test_many_jobs.py`.
