# A conversion to Delta was refused as an older version

- **Found by:** An independent tester (a model), on the fixes for Delta tables.
- **Script:** `conversion_is_older_version`.
- **Symptom:** `older_versions` for a conversion that respells a partition value such as `1.10`.
- **Cause:** The block's id changes, and the log truncates the file's time to milliseconds.
- **Fix:** Times are not compared if a holder also serves the committed block from that file, and its holders had no table.
- **Unchanged:** A text column that the log gives a type needs `--column-type`: a `double` turns the label `1` into `1.0`.
- **Cost:** Not measured.
- **Test:** `test_respelled_partition_is_no_other_version_of_its_file`.
