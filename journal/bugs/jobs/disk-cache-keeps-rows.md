# The disk cache kept the rows of removed files

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `disk_cache_keeps_removed_small_file`, `disk_cache_keeps_rows_after_commit`,
  `disk_cache_keeps_deleted_dataset` and `busy_worker_keeps_removed_rows`.
- **Cause:** An entry named only the first of its blocks. Deletion ran only after a task, and only after a second
  without one. It trusted the last scan of each dataset, however old.
- **Fix:** An entry lists all of its blocks. A check each second deletes entries after any scan that changed an
  inventory, after a dataset's directory leaves, and every ten minutes. It tests each file's path.
- **Rejected:** Periodic scans, which would hash half-delivered files.
- **Cost:** A deletion opens each entry and tests each file, and the data directory is listed once a second; not
  measured. A volume that is unmounted for a moment loses its cached columns.
- **Tests:** In `end_to_end/caches/test_disk_cache.py`: `test_merged_columns_are_deleted_with_any_of_their_files`,
  `test_a_removed_file_loses_its_columns_without_idle_time`, `test_a_deleted_dataset_loses_its_columns_without_a_job`.
