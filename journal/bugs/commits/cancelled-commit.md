# A cancelled job disagreed with its commit

- **Found by:** An independent tester (a model), on faults around commits.
- **Scripts:** `faults/cancelled_refit_commits_afterwards`, `faults/cancelled_refit_hides_its_commit`.
- **Symptom:** A job committed after `cancel` had answered, or was cancelled without naming the snapshot that it had
  made.
- **Cause:** The commit and the status were separate writes, and the cancellation read the status before it held the
  write lock.
- **Fix:** The commit's transaction also saves the job's snapshot, and fails if the job is final. A final status keeps
  that snapshot.
- **Cost:** None known.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py`.
