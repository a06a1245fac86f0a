# A job near a worker's memory limit ended a process in each round

- **Found by:** An independent tester (a model), on stress and access. Scripts: `job_ends_single_core_workers_in_turn`.
- **Showed:** Two workers were killed eight times for one job, in some runs.
- **Cause:** Ends were counted for each exchange, and those of a pool's children for each call. A new process had
  enough memory for one round.
- **Fix:** Both are counted for each job. After two ends, a job's tasks run alone in that process, and the third fails
  them there. The pool now isolates that attempt too, so that a concurrent job is charged at most twice.
- **Cost:** It caused [two regressions](unrelated-worker-kills.md), now fixed.
- **Test:** `tests/worker/test_fault_isolation.py` and `tests/worker/test_pool.py`.
