# No coordinator could lead a SQLite store at its disk quota

- **Found by:** an independent tester (a model), as a lead from reading the code.
- **Showed:** On a 30 MB tmpfs whose `ENOSPC` a preloaded library turned into `EDQUOT`, a write ended the leadership, and the store did not open again. With `ENOSPC` it opened, deleted jobs and accepted writes. No real quota was tested.
- **Cause:** SQLite reports `EDQUOT` as an I/O error, so the reserve was not released.
- **Fix:** After such an error, a write of 64 KiB beside the store tests whether space is the cause.
- **Cost:** That write, after an error only.
- **Test:** `tests/store/test_disk_quota.py`.
