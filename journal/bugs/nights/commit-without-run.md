# A commit could be saved without its run

- **Found by:** an independent tester (a model): `leader_crash_after_commit_drops_run`, `full_store_commits_refused_run`.
- **Showed:** A delivery was committed and no leader continued its run. A full store answered "Nothing was written" after the
  commit.
- **Cause:** The commit and the run were two writes.
- **Fix:** The run's record joins the commit's write. The first script holds back the write that has the run and then expects
  a snapshot, so it now ends with an error: neither exists. Its control, which fails one write later, is the crash after the
  commit.
- **Cost:** None. A run has one write less.
- **Test:** `tests/coordinator/runs/test_run_write.py`.
