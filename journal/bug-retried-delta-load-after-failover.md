# A Delta load counted beside its retry on a replica

- **Found by:** an independent tester (a model), on the fixes for Delta tables. Both are regressions since 37ff9a8.
- **Scripts:** `converted_replicas_double_retried_append`, `returning_primary_doubles_first_load`.
- **Showed:** a primary failed before its load was committed, and added that load after its return (12.6 and 13.6 SE).
- **Cause:** two fixes of false refusals took a silent copy for a separate table: one that was converted separately, and
  one that commits had only seen empty.
- **Fix:** a silent copy must again reach the version that a commit takes from another copy.
- **Cost:** the first append of a shard that was silent while empty needs `--reinstate` once. It has the log of the failed
  primary, so no rule can accept one and refuse the other. A converted replica that misses an append must be copied again.
- **Test:** `tests/end_to_end/test_delta_failover.py`; `test_empty_shard_keeps_its_own_version[False]` is an xfail.

The same tester then showed it with a converted copy that answers: `listed_retry_counts_twice`,
`lagging_replica_becomes_separate_table` and `third_copy_doubles_retried_append` (8.1 SE each). A copy that lacked a committed
append kept its own version, and so became a separate table. A review found a fourth case: the first commit after the
conversions took a copy with a subset of another's files for a separate table. Both relaxations are undone.

These false refusals of 37ff9a8 are therefore open again, with xfail tests:

| Script | Cause |
|---|---|
| `converted_subset_refuses_append`, `respelled_conversion_refuses_all_fits` | A converted subset is saved as a replica that lags |
| `converted_replica_refuses_fit`, `returning_converted_replica_refuses_fits` | A lagging replica is saved with its primary's version, so a fit takes its later table id for a rebuild |

`lagging_replica_becomes_separate_table --template` is an open wrong answer, also in 37ff9a8. A replica that is still empty at
the first load's commit, and then repeats that load with other values, has the log and files of a second shard's first load.
The xfail is `test_repeated_first_load_counts_once_on_an_empty_replica`.
