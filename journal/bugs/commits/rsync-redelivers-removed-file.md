# An rsync to a stopped worker delivers a removed file again (open)

- **Found by:** an independent tester (a model), on the evidence of file times.
- **Script:** `catch_up_rsync_redelivers_removed_month`.
- **Shows:** fits are `uncommitted_changes` for a removed file that has never left its disk.
- **Cause:** `rsync -a` sets a directory's times. After a restart, its new status change time counts as a rename.
- **Failed:** a prototype ignored all changes of directories if the removal had seen the same file. It also passed
  `marker_redelivers_removed_file`, but omitted a directory that left and returned with a marker during the restart
  (`test_removed_directory_with_a_marker_is_redelivered_only_if_it_returns`).
- **Reverted:** a scan saved each directory's modification time, and a directory with another time that preceded that scan did not count as
  renamed. Another independent tester (a model) replaced a removed directory by an earlier `cp -r` of it while the worker was down. A fit and
  a commit then omitted its rows (`redelivered_directory_left_out_after_restart`), which is worse than the refusal.
- **Also open:** a running worker omits that directory with or without the reverted change. No fix was tried.
- **Tests:** `test_directory_times_do_not_redeliver_a_removed_file` and `test_earlier_copy_of_a_removed_directory_is_redelivered`.
