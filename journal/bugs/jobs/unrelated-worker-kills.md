# Unrelated kills of a worker failed a healthy job, or inverted priorities

- **Found by:** An independent tester (a model), on operations. Scripts: `unrelated_worker_kills_fail_healthy_job`,
  `two_worker_kills_invert_priority`.
- **Showed:** Three kills failed a job that progressed between them. After two, a night waited for whole tasks of a
  low-priority job.
- **Cause:** Every end counted for the whole job, and the isolation of a last attempt ignored priority.
- **Fix:** A completed exchange clears a job's ends, except those during a task in which a process had grown by 32 MiB.
  A task of higher priority starts beside a last attempt, which is not charged meanwhile.
- **Cost:** A sample of each process's memory every 20 ms during a task; speed not measured. Unrelated kills during
  three tasks that grow by that much, as with a cold column cache, still fail a job without another holder.
- **Test:** `tests/worker/test_fault_isolation.py` and `tests/worker/test_pool.py`.
- **Later fix** (`unrelated_kills_fail_wide_job`): The limit is now a core's documented allowance of 200 MiB. A task that
  fills the column cache by more than that is still charged.
- **A kill between two exchanges** lost the record that the first was answered, so the ends before it stayed. It is now saved.
- **Three kills within one exchange** now [refuse the job](three-kills-fail-job.md) instead of failing it. If they interrupt one task, the worker's records equal those of a task that
  ends its process. Clearing ends after any other successful task was rejected by reasoning: a fatal task can destroy
  that task's unsent reply each time, so both would repeat without limit.
