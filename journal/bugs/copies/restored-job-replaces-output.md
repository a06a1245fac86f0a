# A restored scoring job replaced a later output

- **Found by** an independent tester (a model): `restored_scoring_job_replaces_later_output`.
- **Showed:** The output had 4,000 rows instead of the later job's 8,000.
- **Cause:** The resumed job kept its `--overwrite`, although the restored store did not know the later job.
- **Fix:** After a restore, such a job may replace only the directories of the jobs that the store knows.
- **Cost:** none.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`.
