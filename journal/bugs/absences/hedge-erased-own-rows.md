# A hedge erased a worker's own rows

- **Found by:** an independent reviewer (a model), by reading and a probe.
- **Showed:** With two mirrored workers, one of them paused, the other saved and reported no own rows. Its next refit had no prepared sums.
- **Cause:** The preparation took a job's task with the most ranges, borrowed or not, and only then removed the borrowed ones. The segment planner had a second, correct rule.
- **Fix:** `worker.own_rows.choose_own_ranges` is the one rule: the most rows that one task has without its borrowed ones. A job with only hedges changes nothing.
- **Cost:** None measured.
- **Test:** `tests/worker/test_preparation.py::test_hedges_do_not_replace_the_own_rows`, and the case `own rows` of `tests/simulation/test_lending_schedules.py`, which restores the earlier rule.
