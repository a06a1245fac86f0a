# A new task ran beside another's last attempt

- **Found by:** An independent tester (a model), on the fixes for stress and access. Scripts:
  `new_job_fails_task_on_last_attempt`.
- **Showed:** A healthy job failed after another, which exceeded the worker's memory, was submitted twice.
- **Cause:** A last attempt excluded only other last attempts.
- **Fix:** It waits for the running tasks of jobs, and new ones wait for it.
- **Cost:** During a last attempt, that worker's other tasks wait, whatever their priority, also during a slow read.
- **Test:** `tests/worker/test_fault_isolation.py`.
