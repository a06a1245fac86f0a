# A conversion to Delta changed committed partition values

- **Found by:** an independent tester (a model), on the fixes for Delta tables.
- **Scripts:** `conversion_shifts_zoned_partitions` (a regression since 37ff9a8), `respelled_conversion_refuses_all_fits`.
- **Showed:** local midnight became UTC, and `float` merged two integers. In the second script, no commit ended a refusal.
- **Cause:** any value in the new log counted as a new spelling. A respelled block also counted as one that no worker holds,
  so a subset was saved as the replica of another table.
- **Fix:** a worker compares the values in the log and in the directory names. If any differ, the commit needs a confirmation.
  The holders of a block's successor count as its holders.
- **Cost:** local times that become Delta's `timestamp` need `--reinstate`, even without a declared zone. Speed: not measured.
- **Test:** `test_conversion_keeps_partition_values`, `test_fit_completes_after_a_respelled_conversion_of_a_subset`.
