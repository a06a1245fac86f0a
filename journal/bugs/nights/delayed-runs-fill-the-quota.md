# The delayed runs of one dataset filled the quota of jobs

- **Found by:** an independent tester (a model): `delayed_runs_fill_job_quota`.
- **Showed:** While one holder was down, 21 backfills of 50 models had 1,000 delayed jobs. For 30 minutes, fits of other datasets got `too_many_jobs`, and their nights waited.
- **Cause:** The runs of a delayed dataset submit together, so that their timeouts do not add up, and nothing limited their share.
- **Fix:** A dataset's runs have at most as many jobs and bytes as stay free. A fixed half would let two datasets fill the quota, and one absent worker usually delays several. Each dataset waits in its own queue.
  The tester's script waits for 1,000 jobs, which no longer occur, so a copy that waits for 500 was run.
  A second tester broke that twice. In `delayed_backfills_block_own_night`, the backfills' half stopped their own dataset's night, so jobs of the latest snapshot may take nine times
  the free part. In `run_waits_although_quota_is_free`, only the end of a run's job woke a waiting run, and now that of any job does.
- **Cost:** Beyond 500 jobs of one dataset, an outage's timeouts add up.
- **Test:** `test_backfill_leaves_half_of_the_quota_to_other_jobs_and_its_night` and `test_end_of_any_job_frees_the_quota_for_a_run` in `tests/coordinator/runs/test_model_jobs.py`.
