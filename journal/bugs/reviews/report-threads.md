# Abandoned reports stalled all jobs

- **Found by:** An independent tester (a model), on stress and access. Scripts: `report_requests_stall_all_jobs`.
- **Showed:** After 40 abandoned requests, a small fit was unfinished for 45 s.
- **Cause:** Reports took every thread of the pool that jobs use.
- **Fix:** Two run at once, and a request whose connection has closed does not start.
- **Cost:** Further reports wait.
- **Test:** `tests/coordinator/access/test_roles.py`.
