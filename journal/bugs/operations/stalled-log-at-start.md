# A stalled log blocked a worker's start

- **Found by:** An independent tester (a model), on the fixes for stress and access. Scripts:
  `stalled_log_blocks_worker_start`.
- **Showed:** With a full pipe and a hung dataset, a worker never connected.
- **Cause:** No thread may precede a fork, so lines before `run_node` were blocking writes.
- **Fix:** `PollingLogFile` waits at most 1 s for the log to become writable, without a thread.
- **Cost:** Such lines are dropped, and `log_lines_dropped` does not count them.
- **Test:** `tests/test_node.py`.
