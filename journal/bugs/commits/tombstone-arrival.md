# The arrival of a tombstone was misjudged

- **Found by:** an independent tester (a model), on commits and faults.
- **Scripts:** `directory_moved_back_is_omitted`, `returning_replica_refuses_fits`.
- **Showed:** a directory that was moved back was left out silently (13.2 standard errors), and a returning replica
  refused fits.
- **Cause:** arrival was the file's status change time, which the rename of a directory keeps. It was compared with
  the last commit that the worker had answered.
- **Fix:** a file that the previous non-empty scan lacked has arrived after that scan. A commit that removes blocks
  advances the time of each silent member, by the coordinator's clock.
  A store of 0.2.0 has no times, and took every file as seen (`upgrade_omits_redelivered_file`). It now uses the time
  of its last commit.
- **Cost:** see also `bugs/commits/arrival-times.md`. The setup of
  `returning_replica_refuses_fits` states the parent's row count during a silence, which is now refused; it passes
  with `--remove` in that step.
- **Test:** `tests/coordinator/test_commit_evidence.py` and `tests/storage/test_arrival_times.py`.
