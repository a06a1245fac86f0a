# Partition values and load timestamps hid copies

- **Found by:** an independent tester (a model), on commits.
- **Scripts:** `spare_copy_outside_partition_doubles_rows`, `spare_partition_copy_passes_key`,
  `padded_partition_spellings_double_rows`, `boolean_partition_spellings_double_rows`, `keyless_rewrite_doubles_rows`.
- **Showed:** a month counted twice: about 4 standard errors.
- **Cause:** every hash covered the partition values and timestamps, and a text column took each spelling for another
  value.
- **Fix:** keyless files have a second digest, without partition values and without timestamps other than midnight. A
  new directory whose text equals another one after normalization, or without a backup suffix, is
  `ambiguous_partitions`.
- **Tried:** omitting the columns that are constant in a file was considered. A worker hashes ranges of a file, so
  that digest would depend on the ranges.
- **Cost:** exactly equal keyless periods of 1,000 distinct rows need `--allow-repeats` or a key. Speed: not measured.
- **Test:** `tests/end_to_end/commits/test_repeated_rows.py` and `tests/datasets/test_partition_spellings.py`.
