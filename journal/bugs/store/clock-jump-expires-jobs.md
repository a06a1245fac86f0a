# A jump of the wall clock expired new results

- **Found by:** an independent tester (a model): `clock_jump_expires_new_results`.
- **Showed:** With `retention_days = 7`, a clock that was 8 days ahead for a minute deleted a new fit.
- **Cause:** Each pass compared the present wall time with `finished_at`.
- **Fix:** The wall clock is read once, when the process starts. Ages then advance with the monotonic clock, from zero for a job that ends under this leader.
- **Cost:** A job may stay one pass longer. A coordinator that starts with a wrong clock still deletes early.
- **Test:** `test_jump_of_the_wall_clock_expires_no_job`.
