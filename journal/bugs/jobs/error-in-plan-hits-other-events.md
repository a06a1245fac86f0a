# An error in one job's plan hit an unrelated event

- **Found by:** a review of release 0.6.0 (a model), which injected one failure of `_check_plan`. No input is known that causes one.
- **Showed:** The error closed the connection of an unrelated worker, and the job then had no task, delay or failure. In a tick, it would have ended the coordinator.
- **Cause:** Any event advanced every job's plan, the core had no boundary for errors, and a dead generator counted as a finished one.
- **Fix:** The core catches an exception around each step of a job, logs `core_failed`, cancels the job's tasks and fails it. A plan that is
  prepared in idle time is dropped, and the next job makes its own.
- **Cost:** None that was measured.
- **Test:** `test_error_in_a_step_fails_only_its_job` and `test_error_in_a_prepared_plan_fails_no_job` in `tests/coordinator/core/test_many_jobs.py`.
