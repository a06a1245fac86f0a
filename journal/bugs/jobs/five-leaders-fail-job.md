# Five crashes of leaders failed a job whose task went on

- **Found by:** an independent tester (a model): `k51_five_leaders_fail_progressing_job`. It was a documented limit of 0.6.0.
- **Showed:** A job with one long exchange failed under its sixth leader, although its worker had read further files under each. It now completes.
- **Cause:** Only a saved exchange counted as progress.
- **Fix:** Heartbeats state how long each task has been computed, and a worker keeps its tasks across leaders. A suspect's counts are reset when that time exceeds the one of its last such reset by a second,
  or when a task belongs to a later exchange. `AttemptRecord.task_progress` saves it, and is empty in earlier records. A task that starts again under each leader resets nothing further.
- **Cost:** One write for each reset. A job that ends leaders while one of its tasks is still running is failed only after that task.
- **Later fix:** If its workers restart with each of five leaders, the job makes no progress, and is now refused with a retryable reason instead of failed. It cannot go on: five power cuts of one machine leave the same records
  as a job that exhausts that machine's memory five times. The cost is that each repetition of the latter ends five more leaders.
- **Test:** `test_job_whose_worker_reads_rows_under_each_leader_does_not_fail` and `test_job_whose_task_starts_again_under_each_leader_is_refused` in `tests/coordinator/jobs/test_job_isolation.py`.
