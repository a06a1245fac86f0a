# A pause of the leader refused a submission

- **Found by:** `test_promises_hold_under_faults[1-1-none-False]`, in one of six runs on an overloaded machine.
- **Showed:** A fit was submitted 0.4 s before the leader was paused for 7.3 s. It was then refused with "Workers are still listing and hashing the files", although no worker was.
- **Cause:** The timeout of the check for uncommitted files, 4 s plus `delay_timeout`, ran on the wall clock, as in 0.6.0. Since submissions share scans, one can wait for two in a row, which widens that window.
- **Fix:** It runs on the core's clock, like the delay timeout, and a pause adds only 0.1 s to that. Other deadlines of the leader remain on the wall clock. By reading, they refuse only for a cause that holds at that time, except a shared location's listing after 900 s.
- **Cost:** A true timeout is noticed up to 0.25 s later.
- **Test:** `tests/coordinator/inventories/test_submission_timeout.py`.
