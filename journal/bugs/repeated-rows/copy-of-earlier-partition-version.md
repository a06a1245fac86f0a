# A copy of a partition's earlier version counted beside the correction

- **Found by:** an independent tester (a model), on the fixes for commits.
- **Script:** `renamed_partition_backup_counts_twice`, also with `--key`.
- **Showed:** `month=2030-01_before_fix` gave 100,000 rows for 80,000.
- **Cause:** a copy was recognized only by its bytes, on a worker that had the original directory at its first scan.
- **Fix:** a commit records each partition that loses a block. A new value that extends such a one needs a stated result or
  `--allow-repeats`, whatever its bytes and its worker. Datasets of only Delta tables are exempt.
- **Second fix:** commits of earlier releases recorded no such partition. A commit with such a new value, or with another
  `ambiguous_partitions`, now reads the whole change log to find them (`tests/coordinator/test_legacy_partitions.py`).
- **Cost:** a distinct `north_east` after a correction of `north` needs that confirmation once. The store has one more
  identity for each such partition. Speed: not measured.
- **Test:** `test_extended_value_of_a_corrected_partition_needs_a_stated_result`, `tests/end_to_end/test_file_evidence.py`.
