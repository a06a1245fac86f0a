# A Delta file that was added again kept its old values

- **Found by** an independent tester (a model): `delta_file_added_again_keeps_old_values`.
- **Showed:** A file was removed, corrected with the same size and row count, and added again at its path. The commit printed `No change`, and the rate was 0.2020 instead of 0.4040.
- **Cause:** The fix for [a file that was imported again](file-imported-again.md) covered only Iceberg.
- **Fix:** A source also has the `modificationTime` of its add action, which a checkpoint and `RESTORE` keep.
- **Cost:** A shared Delta dataset of 0.6.0 needs one commit before a fit without `--snapshot`. An add action that repeats the former time, size and row count still counts as the former file.
- **Test:** `tests/shared/test_delta_locations.py`.
