# A shared listing had other rules than a scan

- **Found by** an independent tester (a model): `iceberg_data_directory_read_as_plain_files`, `shared_link_into_delta_table`, `delta_empty_log_read_as_plain_files`, `shared_hidden_directories_refuse_commit`, `s3_location_is_one_file`.
- **Showed:** Deleted or uncommitted rows of a table were committed as plain files, hidden directories refused a commit, and a single file was called an empty location.
- **Cause:** The listing judged each path by itself, saw no directories or links, and examined only the first object of a parent's `metadata`.
- **Fix:** It walks directories, and calls the scan's functions for hidden names and table formats. It checks the parents of each link's target, within the allowed locations.
- **Cost:** An empty `_temporary` or `_delta_log` directory now refuses a commit, as on a disk. The check of a parent lists its whole `metadata` directory.
- **Test:** `tests/shared/test_scan_rules.py`.
