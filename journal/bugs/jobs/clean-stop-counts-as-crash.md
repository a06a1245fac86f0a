# Clean restarts of a worker failed a job

- **Found by:** an independent tester (a model): `clean_restarts_fail_job`, after a lead of the design review.
- **Showed:** With a slow state directory, four restarts by SIGTERM failed a job with "the worker ended 3 times".
- **Cause:** A worker ends with `os._exit`, which dropped the queued write that clears the running attempt. The store's revision and the usage of segments had their own threads, with the same fault.
- **Fix:** `file_writers.py` creates all three threads, and `run_node` waits for their queues before it returns.
- **Cost:** A hung state directory delays a stop by 5 s.
- **Test:** `test_shutdown_with_a_slow_disk_counts_as_no_end` in `tests/worker/test_fault_isolation.py`.
