# Only commits saved members

- **Found by:** An independent tester (a model), on faults around commits and on monitoring.
- **Scripts:** `faults/restart_forgets_new_member`, `monitoring/replacement_worker_is_not_member`.
- **Symptom:** After a coordinator's restart, a commit omitted a new worker's files. The loss of a replacement worker
  raised no alert.
- **Cause:** Scans for jobs and descriptions stayed in memory, and committed files made no member.
- **Fix:** `coordinator/inventories/members.py` saves a worker when any scan finds files on it other than tombstones, unless it
  was retired on this connection. A commit tolerates such an addition. Until the next commit, the worker is in
  `new_members`, so its old copy of a rewritten file does not pass for a move.
  A repeated `dataset create` keeps the members too.
- **Cost:** One write for each new member, and a field of format 4.
- **Test:** `tests/coordinator/jobs/test_repeated_requests.py`.
