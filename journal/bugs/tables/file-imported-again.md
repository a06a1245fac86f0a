# A file that was imported again kept its old values

- **Found by** an independent tester (a model): `iceberg_file_imported_again_keeps_old_values`.
- **Showed:** The commit printed `No change`, and the rate was 0.2020 instead of 0.4040.
- **Cause:** A source had only the path, the size and the row count of its entry.
- **Fix:** It also has the entry's sequence number, or in format 1 the id of the snapshot that added it.
- **Cost:** An Iceberg dataset of 0.6.0 needs one commit before a fit without `--snapshot`.
- **Test:** `tests/shared/test_iceberg_tables.py`.
