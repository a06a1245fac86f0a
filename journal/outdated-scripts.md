# Four scripts whose setup the new rules refuse

In each case the script is wrong: its setup relies on a behaviour that was itself a bug. The tests are in
`tests/end_to_end/test_returning_workers.py`. They use real processes, and compare each fit with the pooled one.

| Script | Why its setup stops | Test, and its difference |
|---|---|---|
| `faults/returning_replica_refuses_fits` | It commits a correction with the parent's row count while a replica is silent. A replica that missed the correction would pass that count too | `test_replica_that_returns_with_a_removed_file_refuses_nothing` asserts that refusal, and then lists the hash |
| The control of `monitoring/restore_overwrites_newer_correction` | The same | `test_repair_of_both_replicas_keeps_a_committed_correction`, likewise |
| `faults/cold_start_refuses_resumed_commit` | It waits for a cold start to serve with one of two workers, which could [confirm an old store](bug-old-store-confirmed-by-one-worker.md) | `test_resumed_commit_waits_for_its_holder_after_a_slow_cold_start` starts two of three workers, so the job still resumes without the delivery's holder |
| `faults/late_worker_refuses_resumed_jobs` | It waits for a restart to serve with [one of three](bug-minority-confirms-old-store.md) | `test_late_worker_with_a_later_delivery_refuses_no_resumed_job` runs `store confirm` at that point |
