# Jobs that waited kept their slots, and stopped the scheduler

- **Found by:** an independent tester (a model): `concurrent_runs_deadlock_scheduler`, `delayed_overwrites_block_all_jobs`,
  `waiting_overwrite_blocks_all_jobs_after_crashes`.
- **Showed:** Six overlapping runs never ended, and every new fit stayed queued. Eight overwrites that waited for a worker
  did the same, and so did one after crashes of the leader.
- **Cause:** The admission counted a job as running while it waited for its run or its output.
- **Fix:** A job gives up its slot for every wait that is not an exchange, and the isolation of suspects treats it as
  waiting.
- **Cost:** An early job keeps its result in memory outside the limit of eight, for up to four jobs of each run.
- **Test:** `test_paused_jobs_hold_no_slot` in `tests/coordinator/core/test_admission.py`, and
  `test_overlapping_runs_of_several_models_all_end` in `tests/end_to_end/nights/test_run_order.py`.
