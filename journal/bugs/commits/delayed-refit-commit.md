# A delayed `refit --commit` undid a later commit

- **Found by:** An independent tester (a model), on faults around commits.
- **Scripts:** `faults/delayed_refit_commit_drops_later_files`,
  `faults/delayed_refit_commit_drops_restarting_workers_files`.
- **Symptom:** The request removed files that a later commit had added: 40,000 of 60,000 rows stayed.
- **Cause:** The client sent no parent, so the coordinator took the snapshot that was the latest on arrival.
- **Fix:** `Client.submit` reads the parent first for every submission with a commit.
- **Cost:** One more request, without a scan. Not measured.
- **Test:** `tests/client/test_preconditions.py`.
