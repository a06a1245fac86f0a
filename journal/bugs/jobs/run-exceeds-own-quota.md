# A run's own jobs exhausted the quota

- **Found by:** an independent tester (a model): `run_of_wide_models_exceeds_job_quota`.
- **Showed:** 9 of 20 wide models failed on an idle cluster.
- **Cause:** A run submitted all jobs at once, and took `too_many_jobs` for a model's result.
- **Fix:** While jobs of runs fill the quota, a submission waits for one to end. Large refits are decoded one at a time.
- **Cost:** Large refits no longer share the write of their submissions.
- **Test:** `test_run_waits_for_the_quota_that_its_jobs_fill` in `tests/coordinator/runs/test_model_jobs.py`.
