# A restored job committed whatever the disks had by then

- **Found by:** An independent tester (a model), on clients and the operator's tools. Scripts:
  `restore_repeats_finished_commit`.
- **Showed:** A job that had completed with 80,000 rows had 100,000 after a restore, without any request to commit.
- **Cause:** The backup had the job before its commit, and a restore resumes unfinished jobs.
- **Fix:** A resumed job that precedes the last restore commits only with `expect_rows` or `files`.
- **Cost:** Without either, it must be submitted again, also after a move from SQLite to etcd.
- **Test:** `tests/coordinator/jobs/test_restored_jobs.py`.
