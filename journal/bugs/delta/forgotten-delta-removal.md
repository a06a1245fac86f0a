# A worker that forgot its records hid a Delta delete, or lost a removed file

- **Found by:** An independent tester (a model), on faults around commits and on monitoring.
- **Scripts:** `faults/lost_state_hides_delta_delete`, `monitoring/late_mount_hides_delta_delete`,
  `monitoring/late_mount_loses_earlier_delta_snapshot`, `history/replacement_worker_hides_delta_delete`.
- **Symptom:** After a lost state directory or one scan without the volume, a fit included deleted rows, and an
  earlier snapshot became unreadable.
- **Cause:** The time of a removal and a removed file's partition values were only in the worker's records, which an
  empty scan erased.
- **Fix:** A job looks for removed files whenever the table's version is not the committed one. Partition values come
  from the log's remaining versions, and an empty scan saves nothing.
- **Cost:** The first jobs after an upgrade visit every file of a table, until a commit records its version.
- **Test:** `tests/coordinator/test_scanned_commits.py` and `tests/blocks/delta/test_delta_logs.py`.
