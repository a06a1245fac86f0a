# A restored job with a list of paths committed part of a later export

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `restored_job_with_path_list_commits_partial_export`.
- **Symptom.** A job that had 63,000 rows had 64,000 after a restore.
- **Cause.** Any `files` exempted a restored job from its refusal, although paths do not identify content.
- **Fix.** Only `expect_rows` or a list with every hash exempts it.
- **Cost.** A restored job with other lists must be submitted again.
- **Test.** `coordinator/jobs/test_restored_jobs.py`
