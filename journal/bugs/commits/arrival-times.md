# A rename, a mount or a `chmod` gave a file the wrong arrival time

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `only_directory_moved_back_is_omitted`, `lost_state_omits_directory_moved_back`,
  `changed_mode_skips_truncated_delivery`, `staged_backlog_is_refused`, `late_mount_refuses_removed_file`,
  `remounted_replica_refuses_fits`, `changed_mode_refuses_removed_file`.
- **Showed:** the first three left out a month (15 to 17 SE). The others refused correct commits or fits.
- **Cause:** arrival was the file's status change time, or the time of the last non-empty scan that lacked it.
- **Fix:** if the last scan is unknown or was empty, a directory's own status change time shows its rename. Each commit
  records the latest such time. Files that appear below an empty directory without a change to it were mounted, and a
  file that keeps its inode, bytes and modification time has not arrived. Modification times also order unreadable
  files, and files with equal arrival times. Removing a block that lacks a replica advances the time of an empty
  member, as of a silent one. Doing so for every removal hid a redelivery to a worker with a slow clock.
- **Limits:** a `chmod`
  while the worker is down still refuses. `late_mount_refuses_removed_file` imitates a mount by a rename, which is an
  arrival, so it still fails.
- **Second fix:** in `lost_state_omits_marked_directory`, a new entry overwrote the time of the rename. A directory may
  now have returned if both it and its parent changed after the last commit. That time is kept beside the file's own,
  since replacing the latter exposed `bugs/nights/lost-state-hides-interrupted-correction.md`.
- **Rejected:** saving with a removal whether its holders still had the file. A file is often moved away after that commit.
- **Cost:** after a restart, a removed file that stayed needs a stated result if its directory got a marker and that
  directory's parent changed too. Speed: not measured.
- **Test:** `tests/storage/test_arrival_times.py` and `tests/coordinator/test_commit_evidence.py`.
