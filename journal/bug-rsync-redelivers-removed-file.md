# An rsync to a stopped worker delivered a removed file again

- **Found by:** an independent tester (a model), on the evidence of file times.
- **Script:** `catch_up_rsync_redelivers_removed_month`.
- **Showed:** fits were `uncommitted_changes` for a removed file that had never left its disk.
- **Cause:** `rsync -a` sets a directory's times. After a restart, its new status change time counted as a rename.
- **Fix:** a scan saves each directory's modification time. A rename keeps that time and a new entry advances it, so a directory with
  another time that precedes the saved scan was dated by a copy, and does not count as renamed.
- **Failed:** a prototype ignored all changes of directories if the removal had seen the same file. It also passed
  `marker_redelivers_removed_file`, but omitted a directory that left and returned with a marker during the restart
  (`test_removed_directory_with_a_marker_is_redelivered_only_if_it_returns`). Markers therefore still refuse.
- **Limit:** an `rsync` still refuses if it changes only a directory's mode, if the source's time follows the saved scan, or if the state is lost.
- **Cost:** a removed directory that leaves, returns and is also backdated, all between two scans that find files, stays removed: it has the times of one that
  stayed. Workers hash their files once more. Speed: not measured.
- **Test:** `tests/coordinator/test_delivery_order.py` and `tests/end_to_end/test_file_evidence.py`.
