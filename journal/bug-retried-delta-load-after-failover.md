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
