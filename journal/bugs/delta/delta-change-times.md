# A later write to a Delta log hid an uncommitted change from a fit

- **Found by:** An independent tester (a model), on the fixes for Delta tables; and seed 4837 of the Delta generator.
- **Script:** `pause_hides_uncommitted_delta_version`.
- **Symptom:** A fit completed despite an uncommitted append or delete, if its worker was paused or down at the submission
  and the log then got a version or a checkpoint. A delete and a `RESTORE` between two scans were not noticed either.
- **Cause:** A file that entered or left the table got the latest time of the whole log, and only if a scan saw that.
- **Fix:** A worker reports when each version that changes files was written. If the first one after the committed version
  precedes the submission, or has expired, the whole table is checked. So is an unreadable log. A live file is at least as
  recent as the version that last added it.
- **Rejected:** An exact time for each file alone: a later compaction replaces the appended file.
- **Cost:** Up to 256 times in each inventory. A write after the submission refuses a late worker's fit if no commit has
  saved that table's version yet. Speed was not measured.
- **Test:** `tests/coordinator/test_delta_change_times.py`.
