# Different Delta tables were taken for versions of one table

- **Found by:** An independent tester (a model), on the fixes for Delta tables and jobs.
- **Scripts:** `template_table_is_hidden`, `replica_of_replaced_table_refuses_fits`, `recreated_table_is_refused`.
- **Symptom:** A new worker's rows were silently left out if its table began as a copy of the same empty table. A
  rebuilt table was refused, or its old replica refused fits.
- **Cause:** An expired history counted as a match, and two checks ignored the table's id.
- **Fix:** Without common history, a copy is left out only if the current table knows all of its live files. A new
  copy that shares no file is independent if checksums or file times show a divergence. Otherwise it may be an expired
  version, and needs `--reinstate`. Both checks compare ids.
- **Cost:** A replica that lags beyond the log's retention of removals must finish its copy.
- **Test:** `tests/coordinator/test_scanned_commits.py`.
