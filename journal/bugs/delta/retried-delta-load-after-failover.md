# A Delta load counted beside its retry on a replica

- **Found by:** an independent tester (a model), on the fixes for Delta tables. Both are regressions since 37ff9a8.
- **Scripts:** `converted_replicas_double_retried_append`, `returning_primary_doubles_first_load`.
- **Showed:** a primary failed before its load was committed, and added that load after its return (12.6 and 13.6 SE).
- **Cause:** two fixes of false refusals took a silent copy for a separate table: one that was converted separately, and
  one that commits had only seen empty.
- **Fix:** a silent copy must again reach the version that a commit takes from another copy.
- **Cost:** the first append of a shard that was silent while empty needs `--reinstate` once. It has the log of the failed
  primary, so no rule can accept one and refuse the other. A converted replica that misses an append must be copied again.
- **Test:** `tests/end_to_end/delta/test_delta_failover.py`; `test_empty_shard_keeps_its_own_version[False]` is an xfail.

The same tester then showed it with a converted copy that answers: `listed_retry_counts_twice`,
`lagging_replica_becomes_separate_table` and `third_copy_doubles_retried_append` (8.1 SE each). A copy that lacked a committed
append kept its own version, and so became a separate table. A review found a fourth case: the first commit after the
conversions took a copy with a subset of another's files for a separate table. Both relaxations are undone.

These false refusals of 37ff9a8 are therefore open again, with xfail tests:

| Script | Cause |
|---|---|
| `converted_subset_refuses_append`, `respelled_conversion_refuses_all_fits` | A converted subset is saved as a replica that lags |

## A replica that was still empty

- **Script:** `lagging_replica_becomes_separate_table --template`, also wrong in 37ff9a8.
- **Cause:** a replica that is empty at the first load's commit, and then repeats that load with other values, has the log and
  files of a second shard. Copies of an empty table were the only ones that could diverge without a stated result.
- **Fix:** without a key, a table's first rows need a stated result if a diverged copy, or the table that replaced it, has rows.
  The snapshot's files show whether they are the first: a commit also saves the version of a table that its list omits.
- **Cost:** shards that begin as copies of one empty table need one stated result. Speed: not measured.
- **Limit:** a replica that had no log yet, or ran its own `CREATE TABLE`, has a table of another id, like any new shard
  (`bugs/delta/mixed-delta-versions.md`, `test_retried_first_load_counts_once_on_a_separately_created_table`).
- **Test:** `test_repeated_first_load_counts_once_on_an_empty_replica`,
  `test_second_first_load_is_refused_until_the_copy_is_finished`. Three tests that committed such a shard without a statement now
  expect the refusal, and then the same rows with `--expect-rows`: `test_copies_of_an_empty_table_may_diverge`,
  `test_new_copy_of_an_empty_table_adds_its_rows` and `test_new_shard_with_a_replaced_id_needs_its_origin_or_reinstate`.
