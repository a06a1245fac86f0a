# Silence counted as a deletion or a replacement

- **Found by:** an independent tester (a model), on faults and recorded histories.
- **Scripts:** `restarting_worker_loses_its_month`, `empty_disk_loses_its_month`, `lagging_replica_rolls_back_commit`,
  `late_copy_rolls_back_correction`, `row_count_waives_restarting_holder`.
- **Showed:** a commit with the right row count dropped the month of a restarting worker, or took a lagging replica:
  up to 23 standard errors.
- **Cause:** any stated result waived silent members and missing blocks.
- **Fix:** `datasets/evidence.py`. A block with a silent holder, or only with empty or unreadable ones, leaves only if
  the request names it. Its replacement must be on one of its holders, or have a listed hash. A statement waives a
  silent member only if the parent's files would fail it. A commit without hashes first waits for a briefly silent
  member.
  A member without any file is treated likewise, as `empty_members`.
- **Tried:** waiving a silent member whenever each answering replica has received some new file was considered. It
  accepts a replica that has half of a delivery, so it was not built.
- **Cost:** a commit waits up to 15 s after a member's last message. While a member is down, a correction or
  compaction with the parent's row count, and a night without changes, need hashes.
- **Test:** `tests/coordinator/test_commit_evidence.py` and `test_delivery_histories.py`.
