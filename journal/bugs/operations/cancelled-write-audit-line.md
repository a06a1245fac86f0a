# SIGTERM lost the audit lines of pending writes

- **Found by:** An independent tester (a model), on the fixes for stress and access. Scripts:
  `sigterm_loses_audit_line`.
- **Showed:** Stored final jobs had no `job_finished` line after restarts under load.
- **Cause:** The caller logged the line, but its shielded write outlived a cancellation. The next write erased the
  head's copy.
- **Fix:** The write logs the line itself, before the next write can begin.
- **Cost:** Not measured.
- **Test:** `tests/coordinator/jobs/test_job_isolation.py`.
