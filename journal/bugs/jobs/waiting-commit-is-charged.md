# A commit that awaited a member counted as running

- **Found by:** An independent tester (a model), on the fixes for Delta tables and jobs.
- **Showed:** Six kills of the coordinator failed a `refit --commit` that only waited, and its wait blocked another fit.
- **Cause:** `_is_waiting` knew the wait after a refused commit, but not the scan's wait for a briefly silent member.
- **Fix:** A committing job gives up its turn while a scan of its dataset waits only for unresponsive workers.
- **Cost:** The rest of that commit does not run alone.
- **Test:** `tests/coordinator/jobs/test_job_isolation.py`.
