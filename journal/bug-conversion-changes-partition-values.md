# A conversion to Delta changed committed partition values

- **Found by:** an independent tester (a model), on the fixes for Delta tables.
- **Scripts:** `conversion_shifts_zoned_partitions` (a regression since 37ff9a8), `respelled_conversion_refuses_all_fits`.
- **Showed:** local midnight became UTC, and `float` merged two integers. In the second script, no commit ended a refusal.
- **Cause:** any value in the new log counted as a new spelling. A respelled block also counted as one that no worker holds,
  so a subset was saved as the replica of another table.
- **Fix:** a worker compares the values in the log and in the directory names. If any differ, the commit needs a confirmation.
  The fix of the second script is undone (`bug-retried-delta-load-after-failover.md`).
- **Cost:** local times that become Delta's `timestamp` need `--reinstate`, even without a declared zone. Speed: not measured.
- **Test:** `test_conversion_keeps_partition_values`, `test_fit_completes_after_a_respelled_conversion_of_a_subset`.

`copied_files_hide_lossy_conversion` is an open wrong answer, also in 37ff9a8. The refusal is `older_versions`, which needs the
log's file time to precede the committed one. After `cp -r` it is later, and the block passes as a correction. No fix was tried;
it needs an obstacle for `has_lossy_conversion` itself. The xfail is `test_conversion_of_copied_files_keeps_partition_values`.
