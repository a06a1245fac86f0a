# A backfill with a low priority starved the next run

- **Found by:** an independent tester (a model): `backfill_priority_starves_nightly_run`.
- **Showed:** A run of priority 100 had not started after 45 s and 400 fits of priority 0. It now ends in 0.8 s.
- **Cause:** It waited for the backfill, which kept its own priority.
- **Fix:** A run lends its priority to the runs that it waits for. An open exchange is sent again, since workers keep the
  rank of a task.
- **Cost:** The work of that exchange.
- **Test:** `test_raised_priority_applies_to_a_queued_job_and_to_sent_tasks` in `tests/coordinator/core/test_admission.py`,
  and `test_run_lends_its_priority_to_the_backfill_that_it_waits_for` in `tests/end_to_end/nights/test_run_order.py`.
