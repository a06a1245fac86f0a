# Kept metadata files did not show an ancestry

- **Found by** an independent tester (a model): `iceberg_kept_metadata_is_not_followed`.
- **Showed:** After an expiry of snapshots and over 100 further commits of the table, a commit was refused as `table_conflict`, although every metadata file was kept. 0.6.0 passed.
- **Cause:** The fix for [an unknown ancestry](unknown-ancestry.md) followed only the latest file's `metadata_log`, which has at most `write.metadata.previous-versions-max` entries.
- **Fix:** The search continues with the log of the oldest file that it has read, and reads each file once.
- **Cost:** Such a listing can read more than 100 metadata files.
- **Test:** `tests/shared/test_iceberg_tables.py`.
