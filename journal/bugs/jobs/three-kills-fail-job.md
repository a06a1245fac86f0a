# Three unrelated kills of a worker failed a job

- **Found by:** an independent tester (a model): `k50_three_kills_fail_job`. It was a documented limit of 0.6.0.
- **Showed:** After three kills of the only holder within one exchange, the job was `failed`, although a crash may only delay a job or get it refused.
- **Cause:** The leader treated a worker's rejection after three crashes like an error in the task.
- **Fix:** That rejection has `TaskFailure.is_crash`, also from a pool's child. If no other worker can read the rows, the job is refused as `unreachable_blocks`, which is retryable, with the crashes and both remedies.
  The job cannot simply go on: the worker's records equal those of a task that ends every process ([unobservable faults](../../unobservable-faults.md)).
- **Later fix:** A job that does progress completes. Its ends are cleared once a task has succeeded and no other task of the job is running, and no longer only by a later exchange.
  The second condition keeps a fatal task from repeating for ever beside a harmless one. The script's kills all interrupt one task, which starts again from its first row, so its job is still refused.
- **Cost:** A job that does exhaust a worker's memory is now retryable too, and each repetition ends that worker three times.
- **Test:** `test_kills_do_not_fail_a_job_within_one_exchange`, `test_kills_do_not_fail_a_job_that_progresses_within_one_exchange` and `test_success_beside_a_fatal_task_clears_no_end` in `tests/worker/test_fault_isolation.py`.
