# A similar partition label was refused despite distinct keys

- **Found by:** an independent tester (a model), on the fixes to the commit rules.
- **Script:** `similar_label_is_refused`.
- **Showed:** `cover=fire_theft` beside a rewritten `cover=fire` with as many rows was `ambiguous_partitions`.
- **Cause:** row counts were taken as evidence even where the key can show a copy.
- **Fix:** a key without the partition column decides if the row count is stated.
  The message no longer offers `--column-type` for any affix.
- **Limit:** without a row count it is still refused, since the key misses a backup whose correction has new keys.
- **Cost:** none.
- **Test:** `test_key_without_the_partition_column_decides_on_a_similar_label`.
