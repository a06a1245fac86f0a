# A zoned partition column of pandas was read in UTC

- **Found by:** an independent tester (a model), on clients: `pandas_partition_loses_time_zone`.
- **Symptom:** With midnights in Paris, `year(period) == 2024` dropped January, and every month was one too low.
- **Cause:** Arrow names the directory in UTC. Only the pandas metadata has the zone, and it was ignored.
- **Fix:** A directory whose time ends in `Z` takes that zone. A committed schema and a saved fit keep their type, so an
  existing dataset needs `--column-type`; a refit of its earlier fit is then refused.
- **Cost:** Footers are read again. A first commit that mixes such directories with others needs a declared zone. Time was
  not measured.
- **Test:** The tests on partitions in `tests/end_to_end/columns/test_spark_timestamps.py`.
