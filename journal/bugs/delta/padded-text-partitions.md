# A local table with the text partitions `1` and `01` was refused

- **Symptom:** `ambiguous_partitions`, although the table's log states both values.
- **Cause:** The check for respelled directories exempted tables in shared storage, and not those on a worker's disk.
- **Fix:** It skips each new block that belongs to a table. A plain file beside a table is still checked.
- **Test:** `test_text_partitions_that_differ_only_in_padding_are_two_levels`.
