# A copy of a request that had joined a deleted job started another

- **Found by:** an independent tester (a model): `copy_of_submission_restarts_deleted_job`.
- **Showed:** A second command got an unfinished job through its key. After that job's deletion, a copy of the second request started a new job.
- **Cause:** A deletion left a receipt only for the first request.
- **Fix:** It also leaves one for up to 64 requests that joined the job, which is what one transaction holds.
- **Cost:** A request that got a complete job was never recorded, so its copy can still start a job after the deletion. That job changes nothing.
- **Test:** `test_copy_of_a_request_that_joined_a_deleted_job_starts_no_other` in `tests/coordinator/jobs/test_repeated_requests.py`.
