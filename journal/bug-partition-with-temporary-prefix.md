# A partition column such as `_temp_band` could not be committed

- **Found by:** A review of the fix for temporary names. No script.
- **Symptom:** `_temp_band=2` refused commits as `temporary_files`, and no option made its rows count.
- **Cause:** The scan took every name that begins with `_temp_` or `_tmp_` for an unfinished write.
- **Fix:** The scan reads it, unless it is empty or beside `band=1`. A first delivery of `band` could be staged under the
  same name, so the column needs `--column-type` once.
- **Cost:** None known.
- **Test:** The tests on `_temp_band` in `tests/coordinator/test_scanned_commits.py`.
