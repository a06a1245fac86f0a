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
- **Limit:** An uncommitted file that no log names any more, after a rebuild or an expiry, is like a plain worker's own file.
- **Cost:** One field of format 4, of up to 10,000 hashes; with more such files, every commit must state its result. A commit of
  several tables visits all their files. Speed was not measured.
- **Test:** `tests/coordinator/test_delta_conversions.py`, `test_copy_without_a_log_keeps_no_removed_file`.

That visit first took time proportional to workers times files (`split_shards_slow_commits`, from another independent tester,
a model). Unchanged live files are now skipped, and rebuilt tables are found by their committed version. On synthetic inventories,
measured once, an append to split shards on 100 workers takes 0.4 s of CPU instead of 16. With 800 workers and 40,000 files,
expired logs take 2.7 s instead of 30, and a rebuild of all shards 10 s instead of 39.
