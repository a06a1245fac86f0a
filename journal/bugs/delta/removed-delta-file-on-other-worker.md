# A worker with no log, or another log, kept a file that a Delta table had removed

- **Found by:** An independent tester (a model), on the fixes for Delta tables; and the Delta generator.
- **Scripts:** `copy_without_log_doubles_update`, `local_copy_without_log_adds_deleted_file`.
- **Symptom:** A snapshot had the old and the new rows of an update, and fits accepted it.
- **Cause:** The rule took a removal for accepted unless the remover was a recorded holder, and ignored worker-local paths,
  separately converted tables and commits with `--reinstate`.
- **Fix:** A file that any table removes stays in a snapshot only with a stated result. A commit records the files that it
  so keeps on workers without a log. With worker-local paths the block must match too, unless `VACUUM` has deleted it.
- **Related:** Files taken from a copy without a log made a lagging replica's version the committed one, which hid the silent
  primary's later appends (seed 275). Only an outdated log now counts as a rollback.
- **Cost:** One field of format 4, of up to 10,000 hashes; with more such files, every commit must state its result. A commit of
  several tables visits all their files. Speed was not measured.
- **Test:** `tests/coordinator/test_delta_conversions.py`, `test_copy_without_a_log_keeps_no_removed_file`.

That visit first took time proportional to workers times files (`split_shards_slow_commits`, from another independent tester,
a model). Unchanged live files are now skipped, and rebuilt tables are found by their committed version. On synthetic inventories,
measured once, an append to split shards on 100 workers takes 0.4 s of CPU instead of 16. With 800 workers and 40,000 files,
expired logs take 2.7 s instead of 30, and a rebuild of all shards 10 s instead of 39.

## A file that no log names

- **Found by:** The developers, as a limit of that fix.
- **Cause:** After a rebuild or an expiry, an uncommitted file on a copy without a log looks like a plain worker's own file.
- **Fix:** Beside a table, a new plain file needs a stated result, unless a holder already has a committed file of no table.
- **Cost:** A worker that joins a Delta dataset with plain files needs one stated result. Speed was not measured.
- **Limit:** A worker that has both its own plain files and a copy without a log is taken for a plain shard
  (`test_copy_without_a_log_on_a_plain_shard_adds_no_file_of_a_replaced_table`).
- **Test:** `test_copy_without_a_log_adds_no_file_of_a_replaced_table` and the two tests after it.
  `test_pieces_leave_with_their_deleted_file` now states that result, and
  `test_removed_local_path_is_unrelated_to_another_workers_file` does too.
- **Open:** While any member is silent, only a whole list states it (`test_first_load_of_a_shard_commits_beside_a_silent_member`).

That rule first exempted pieces, so those of a replaced table's uncommitted file counted beside the replacement
(`pieces_of_a_rebuilt_table_count_twice`, from an independent tester, a model). A piece now counts as its whole block.
Speed was not measured. The test is `test_pieces_add_no_file_of_a_replaced_table`.
