# A commit saved a Delta version that its snapshot did not have

- **Found by:** An independent tester (a model), on the fixes for Delta tables and jobs.
- **Scripts:** `early_commit_hides_delta_delete`, `forked_table_hides_original`,
  `returning_replica_overrides_rollback`.
- **Symptom:** After a commit during a replica's update, fits included deleted rows. An overwritten copy hid its
  original, and a replica that missed a rollback made the current table outdated.
- **Cause:** Every copy was saved with the latest version of any copy.
- **Fix:** A copy keeps its own version while the snapshot has files that only it has live. Unless the request states
  that result, the later version is saved as partial, and fits are refused. A silent replica's rolled-back version is
  remembered, and left out on its return.
- **Cost:** Two fields of format 4. A commit visits the files of copies with different versions; not measured.
- **Test:** `tests/coordinator/test_scanned_commits.py`.
