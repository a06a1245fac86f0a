# A partition column such as `_temp_band` could not be committed

- **Found by:** A review of the fix for temporary names. No script.
- **Symptom:** `_temp_band=2` refused commits as `temporary_files`, and no option made its rows count.
- **Cause:** The scan took every name that begins with `_temp_` or `_tmp_` for an unfinished write.
- **Failed:** The scan read it, unless it was empty or beside `band=1`, and a commit needed `--column-type` once. An
  independent tester (a model) showed that a writer's first `_tmp_month=1` of a year then refused fits
  (`staged_partition_refuses_fits`). That is worse, so the change was undone, and the bug is open.
- **Test:** The tests on `_temp_band` in `tests/coordinator/test_scanned_commits.py`.
