# An urgent submission waited behind 200 others

- **Found by:** `benchmarks/leader_memory.py`.
- **Showed:** While 200 clients submitted fits of priority -10 to a saturated leader, a fit of priority 100 took 33 s in one run, and about two minutes in another.
- **Cause:** Only refits could pass other jobs at the locks of submissions and results, and each holder takes two iterations of the event loop.
- **Fix:** Each priority has its own queue before the lock.
- **Cost:** None.
- **Test:** `tests/coordinator/jobs/test_job_lock.py`.
