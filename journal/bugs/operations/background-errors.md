# An error in background work ended the leader, or that work

- **Found by:** the design review of 0.6.0 (a model), by reading. The tests inject the errors, and none was shown on a running cluster.
- **Showed:** An unexpected error while a run's results were saved ended the process, and the next leader would repeat it. Any `ApiError` there left the run unfinished. The expiry of jobs,
  the preparation of a plan, the record of a new member and a shared dataset's distributor ended the process too. The loops of checkpoints, and a worker's checks of its disk cache, stopped for good.
- **Cause:** Each task had its own handling of errors, or none.
- **Fix:** `log_errors` and `repeat_after_errors` of `node.py` log `background_work_failed`, and the latter starts the work again with a backoff of up to 60 s. On the leader, only the store's errors and
  the end of the leadership pass through them. A worker's reports of shares and its deletion of staged outputs use them too.
- **Cost:** A run whose publication fails every time stays unfinished, with an error in the log each minute, and later runs of its models wait for it.
- **Test:** `tests/coordinator/leadership/test_background_errors.py`, and `test_checks_of_the_disk_continue_after_an_error` in `tests/worker/test_fault_isolation.py`. The restart of a distributor has no test.
