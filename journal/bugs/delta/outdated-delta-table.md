# An old or missing Delta log rolled a dataset back

- **Found by:** An independent tester (a model), on commits and on faults around commits.
- **Scripts:** `commits/old_delta_copy_rolls_back`, `commits/delta_copy_without_log_revives_rows`,
  `faults/lagging_delta_replica_rolls_back_commit`.
- **Symptom:** A restored backup, a lagging replica or a copy without `_delta_log` committed rows that the table had
  replaced or deleted.
- **Cause:** A commit treated live files as plain files, and remembered nothing of the table.
- **Fix:** The dataset saves each worker's table id, version and that version's checksum. A replica behind it is left
  out beside a current one; otherwise its changes are refused as `outdated_table`. Version numbers alone were not
  enough: a restored copy can be appended to, and copies of one table can diverge on purpose.
- **Cost:** A field of format 4, and up to 256 checksums in each inventory. A lagging replica's files are visited in
  each commit.
- **Test:** `tests/coordinator/test_scanned_commits.py`.
