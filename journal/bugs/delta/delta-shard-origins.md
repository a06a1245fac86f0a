# Shards of one empty Delta table were taken for its outdated copies

- **Found by:** Independent testers (models), on the fixes for Delta tables.
- **Scripts:** `new_shard_after_rebuild_is_refused`, `reassigned_replica_marks_table_replaced`,
  `silent_empty_shard_gets_other_version`.
- **Symptom:** `outdated_table` for a new shard after another's rebuild, for one that was silent while empty, and after a
  replica changed its table.
- **Cause:** Such shards share an id. Any worker's change of id also counted as a rebuild.
- **Fix:** The checksum of the first version with files identifies a shard, and is saved, also for replaced tables. A table that
  continues on another worker is not replaced.
- **Limit:** If that version expired before a commit saw it, the shard may be an old copy, and needs `--reinstate` once.
  So does a shard that was silent while empty; see `bugs/delta/retried-delta-load-after-failover.md`.
- **Cost:** Three fields of format 4. Speed was not measured.
- **Test:** `test_shards_may_join_and_exchange_replicas`, `test_empty_shard_keeps_its_own_version`.
