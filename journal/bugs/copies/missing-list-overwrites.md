# The list of missing files overwrote a tagged block

- **Found by** an independent tester (a model): `missing_list_overwrites_tagged_block`.
- **Showed:** The manual's loop replaced the last copy of an earlier snapshot's file.
- **Cause:** The list protected only new blocks and those of the latest snapshot.
- **Fix:** A needed file is overwritten only if a worker that stays has a retained copy. Another outdated copy does not count, because its own list would
  overwrite it too.
  A silent worker may have any such block at its path.
- **Cost:** A worker that has missed an unretained correction needs the old file moved to `_retained/`, or a `dataset vacuum`.
- **Test:** `tests/placement/test_missing_files.py`.
