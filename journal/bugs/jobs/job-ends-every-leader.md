# One job ended or hung every leader

- **Found by:** An independent tester (a model), on stress and access. Scripts: `quadratic_regex_hangs_every_leader`,
  `spinning_leader_keeps_lease`.
- **Showed:** A `describe` with a long `by` hung each leader in turn, and no hung process exited.
- **Cause:** The pattern for strings began a search at every escaped quote. Leaders resumed jobs without a count.
- **Fix:** An escaped quote begins no string. `coordinator/jobs/attempts.py` counts ends in one record, runs suspects singly,
  and fails one after three ends alone. A delayed suspect gives up its turn. A CPU timer ends a node whose event loop
  has stopped; unlike a kill by the lease guard, it also covers SQLite and workers.
- **Cost:** One new record. Jobs run singly while a suspect can run. See also `bugs/jobs/pauses-fail-job.md`.
- **Test:** `tests/coordinator/jobs/test_job_isolation.py`, `tests/test_node.py`, `tests/worker/test_memory_limits.py`.
