# Resumed jobs were refused because a worker connected late

- **Found by:** An independent tester (a model), on faults around commits.
- **Scripts:** `faults/late_worker_refuses_resumed_jobs`, `faults/cold_start_refuses_resumed_commit`.
- **Symptom:** Two of three fits were refused for a file that arrived after their submission. A resumed commit was
  refused 0.1 s after the first worker had connected.
- **Cause:** A connecting worker got one scan for all jobs, whose reply has only one job's first inventory. The wait
  for members counted from the start of the leadership.
- **Fix:** Each resumed job sends its own scan. The wait counts from the first connection, and a resumed commit is
  `delayed` for members that have not connected yet.
- **Cost:** Such a commit is refused only after `delay_timeout`.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py`.
