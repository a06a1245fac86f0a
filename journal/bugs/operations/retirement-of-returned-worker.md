# A worker that returned during a commit was retired

- **Found by.** An independent tester (a model), on recorded histories, by reading. No script.
- **Cause.** `if_silent` was tested before the wait for the dataset's commit lock, so later commits no longer waited for
  that worker's files.
- **Fix.** It is tested under the lock.
- **Cost.** A commit waits for a retirement's scan; not measured.
- **Test.** `test_worker_that_returns_during_a_commit_is_not_retired`
