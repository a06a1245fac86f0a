# A partition column such as `_temp_band` could not be committed

- **Found by:** A review of the fix for temporary names. No script.
- **Symptom:** `_temp_band=2` refused commits as `temporary_files`, and no option made its rows count.
- **Cause:** The scan took every name that begins with `_temp_` or `_tmp_` for an unfinished write.
- **Failed:** The scan read it, unless it was empty or beside `band=1`, and a commit needed `--column-type` once. An
  independent tester (a model) showed that a writer's first `_tmp_month=1` of a year then refused fits
  (`staged_partition_refuses_fits`). That is worse, so the change was undone.
- **Fix:** Such a directory stays a temporary path. A scan also reads it if the worker has no other Parquet file, or has
  read that column before. Commits and fits take it for data only if the column is declared or in the schema.
- **Cost:** The first commit needs `--column-type`, and `block list` still refuses the directory. If other files are
  added and the worker loses its state directory, it stops serving those partitions.
- **Test:** The tests on `_temp_band` in `tests/coordinator/test_scanned_commits.py`.
