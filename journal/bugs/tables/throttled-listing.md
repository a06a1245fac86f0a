# Five seconds of throttling refused a job

- **Found by** an independent tester (a model): `s3_throttled_listing_refuses_job`.
- **Showed:** `unreachable_blocks` after 3.5 s, with a delay timeout of 120 s.
- **Cause:** The check for uncommitted changes made one listing.
- **Fix:** It repeats a failure that may pass until the job's delay timeout.
- **Cost:** During an outage, a submission without `--snapshot` waits that long for its refusal.
- **Test:** `tests/shared/test_storage_errors.py`.
