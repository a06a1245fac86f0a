# Databricks markers were not checked against their parts

- **Found by:** An independent tester (a model), on commits.
- **Scripts:** `commits/job_marker_lists_absent_part`, `commits/truncated_job_marker_revives_parts`.
- **Symptom:** A delivery without one listed part was committed. A truncated marker revived the parts that it removes.
- **Cause:** Listed parts were never looked for, and a decoding error was discarded.
- **Fix:** Workers report the absent parts, and a commit refuses those of a new job that no worker has, as
  `missing_parts`. A truncated marker is a temporary file.
- **Cost:** Inventories list the absent parts.
- **Test:** `tests/coordinator/test_scanned_commits.py`.
