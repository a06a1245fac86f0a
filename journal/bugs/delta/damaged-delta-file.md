# Damage to a Delta file or checkpoint was committed as a correction

- **Found by:** An independent tester (a model), on commits and on the operator's tools.
- **Scripts:** `commits/changed_live_delta_file_is_committed`, `operator/flipped_delta_checkpoint_changes_rows`.
- **Symptom:** One flipped bit changed a value or a partition, and the next commit took the file as replaced.
- **Cause:** Only the size of a live file was checked, and the checkpoint was trusted.
- **Fix:** Another identity at a committed live path is refused as `changed_table_files`. A scan compares the
  checkpoint with the remaining versions, and otherwise with the numbers and dates in the path. Comparing every path
  would refuse valid tables, since directory names are arbitrary.
- **Cost:** Each change of the log parses its JSON files once more.
- **Test:** `tests/coordinator/test_scanned_commits.py` and `tests/blocks/delta/test_delta_logs.py`.
