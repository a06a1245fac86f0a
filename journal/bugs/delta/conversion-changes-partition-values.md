# A conversion to Delta changed committed partition values

- **Found by:** an independent tester (a model), on the fixes for Delta tables.
- **Scripts:** `conversion_shifts_zoned_partitions` (a regression since 37ff9a8), `respelled_conversion_refuses_all_fits`.
- **Showed:** local midnight became UTC, and `float` merged two integers. In the second script, no commit ended a refusal.
- **Cause:** any value in the new log counted as a new spelling. A respelled block also counted as one that no worker holds,
  so a subset was saved as the replica of another table.
- **Fix:** a worker compares the values in the log and in the directory names. If any differ, the commit needs a confirmation.
  The fix of the second script is undone (`bugs/delta/retried-delta-load-after-failover.md`).
- **Cost:** local times that become Delta's `timestamp` need `--reinstate`. Speed: not measured.
- **Test:** `test_conversion_keeps_partition_values`, `test_fit_completes_after_a_respelled_conversion_of_a_subset`.

## Copied files

- **Script:** `copied_files_hide_lossy_conversion`, also wrong in 37ff9a8.
- **Cause:** the only refusal was `older_versions`, which needs the log's file time to precede the committed one. After `cp -r`
  it is later, and the block passed as a correction. So did a renamed file, and a `double` that relabels a text column.
- **Fix:** `changed_table_files` refuses a new live file that is a committed block under its directories' values, if that
  worker's conversion changes any value or label. The rule reads no time.
- **Cost:** such a conversion needs `--reinstate` or hashes after a copy too. Each commit visits the files of a table with such
  a conversion. Speed: not measured.
- **Test:** `test_conversion_of_copied_files_keeps_partition_values`,
  `test_conversion_of_a_later_copy_needs_a_confirmation_only_if_values_change`.

## Lossless booleans and times

- **Found by:** an independent tester (a model), on the fix for copied files, of which it is a regression.
- **Script:** `lossless_conversion_of_copied_files_is_refused`.
- **Cause:** `True` was unequal to `true`, and a time without an offset to the same time in UTC.
- **Fix:** the worker compares them as equal. The coordinator, which has the column's type, refuses such a time in a local zone.
- **Cost:** not measured.
- **Test:** `test_conversion_of_booleans_and_times_commits_only_if_it_is_lossless`.

## Modification times in whole seconds

- **Script:** `reinstate_does_not_accept_a_conversion_with_whole_second_times`, from the same tester.
- **Cause:** the log's time equals the committed one, so the block counted as damage, which `--reinstate` does not accept.
- **Fix:** a confirmed block with its predecessor's bytes counts as converted. Other bytes remain damage.
- **Cost:** not measured.
- **Test:** `test_reinstate_accepts_a_conversion_with_equal_times_and_bytes`.

## A compaction or a second conversion

- **Script:** `lossy_conversion_passes_after_a_compaction_or_reconversion`, from the same tester.
- **Cause:** the rule examined only live files that were committed under their directories' values.
- **Fix:** it also examines a converted file that replaces a committed one. If the log has removed a converted file that the
  commit drops, all new files of that table need the confirmation.
- **Cost:** with a lossy partition type, an append beside such a delete needs `--reinstate` once. Speed: not measured.
- **Open:** after a `VACUUM` before the commit, the worker has no converted file to compare. No fix was attempted.
- **Test:** `test_compaction_does_not_hide_a_lossy_conversion`, `test_second_conversion_keeps_partition_values`.

## Only padded labels

- **Script:** `conversion_relabels_partitions_if_all_are_padded`, from the same tester. Release 0.4.0 refused it.
- **Showed:** `region=01` to `09` became integers without any option, so `y ~ region` had a slope instead of a factor.
- **Cause:** every block id changed, so the commit discarded the stored types, as if it had replaced every file.
- **Fix:** a commit that drops a converted block keeps the types of text partitions, and `column_type` refuses the numbers.
- **Cost:** undeclared `True` and `False` are text too, so their conversion to booleans needs `--column-type`. Speed: not measured.
- **Test:** `test_integer_partition_does_not_relabel_text_that_is_all_padded`.
