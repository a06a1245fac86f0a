# An interrupted copy was ordered by the wrong time

- **Found by:** an independent tester (a model), on the fixes to the commit rules.
- **Scripts:** `delay_updates_hides_interrupted_copy`, `changed_mode_skips_interrupted_copy`,
  `later_copy_in_temp_dir_refuses_list`, `empty_temporary_tree_refuses_list`, `later_partial_rsync_refuses_list`.
- **Showed:** an incremental list skipped an interrupted night (36 SE), or was refused for a later one.
- **Cause:** a temporary directory had its own status change time, although several nights share it. `chmod` advanced
  that of a temporary file. `rsync --partial` clears the modification time.
- **Fix:** a temporary path is later than a list only if all times of all its files are, including the modification
  times, which `chmod` keeps. It is abandoned only if its newest file is. A temporary or unreadable file keeps its time while its
  inode, size and modification time are equal. A partial file has the time of its rename.
- **Limit:** a later `rsync -a --delay-updates` that has staged an old file refuses a list without `--expect-rows`.
- **Cost:** each scan walks the temporary directories; not measured.
- **Test:** `tests/end_to_end/test_commit_rules.py` and `tests/coordinator/test_delivery_order.py`.
