# An empty shard got the version of another table

- **Found by:** An independent tester (a model), on the fixes for Delta tables.
- **Scripts:** `silent_empty_shard_gets_other_version`, `silent_worker_disables_row_count_remedy`.
- **Symptom:** A shard's first append got `outdated_table` if it was silent at another shard's first append, or if that
  shard created a new table.
- **Cause:** Copies of one empty table counted as replicas in those two cases.
- **Fix:** Such a copy keeps its own version.
- **Unchanged:** While a member is silent, `--expect-rows` does not confirm that copies have become separate tables: that
  member's new rows could equal a lagging replica's old ones in number. The message now advises `--files` first.
- **Cost:** Not measured.
- **Test:** `test_empty_shard_keeps_its_own_version`, and the xfail
  `test_row_count_confirms_a_new_table_while_an_unrelated_replica_is_silent`.

That fix was undone for a silent shard: a silent replica of an empty table then added its old rows after a rebuild
(`returning_replica_adds_replaced_table`, from another independent tester, a model). `bugs/delta/delta-shard-origins.md` has its successor.
