# Every job marked all lent files in one step

- **Found by:** an independent reviewer (a model), by reading and a probe.
- **Showed:** With 200,000 lent files, each job held the leader's event loop for 0.19 s. Its copied parts also missed the cache of each refit's new ranges.
- **Cause:** A Python loop over the lent files, for every job, that the work budget did not count.
- **Fix:** The lent ranges are a mask. Their ids are decoded one part at a time, within the budget, and a part keeps its marked copy for the next job with an equal mask.
  The reviewer also noted that each new leader restarts the ten minutes of a dead member. That marks no row which a replica reports as its own, so it changes no task.
- **Cost:** A part keeps the ids of its lent files until the plan changes.
- **Test:** `test_many_lent_files_are_marked_in_steps_and_only_once` and `test_new_leader_marks_no_rows_that_replicas_report_as_their_own` in `tests/coordinator/core/test_lending.py`.
