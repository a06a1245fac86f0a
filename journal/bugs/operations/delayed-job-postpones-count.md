# A delayed job hid a lost copy for up to ten minutes

- **Found by:** an independent tester (a model), on the dashboard.
- **Showed:** After a worker had left, the dashboard said "None at risk" while a job waited for that worker.
- **Cause:** Any open job postponed the count that follows a change of the workers, until the periodic one.
- **Fix:** Open jobs, and workers that keep changing, postpone it by at most 30 s.
- **Cost:** While workers keep leaving and returning during jobs, each dataset is scanned every 30 s.
- **Test:** `test_change_of_workers_is_counted_within_a_minute_while_a_job_stays_open`.
