# Rows that were appended again stayed tombstones

- **Found by:** An independent tester (a model), on commits.
- **Scripts:** `commits/early_delta_reappend_is_never_committed`, `commits/delta_reappend_after_vacuum_is_refused`.
- **Symptom:** A live file was left out of every later commit, or refused as `omitted_files`.
- **Cause:** It counted as new only if it had changed after the last commit. A worker without files was not known to
  have a table.
- **Fix:** A live file at a path that its tombstone never had is new, for commits and jobs. The inventory names the
  table.
- **Cost:** None known.
- **Test:** `tests/coordinator/test_scanned_commits.py`.
