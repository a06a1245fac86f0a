# A replica without the log kept files that a converted table had deleted

- **Found by:** An independent tester (a model), on the fixes for Delta tables.
- **Scripts:** `plain_replica_hides_delta_delete`, `replica_without_log_hides_delta_delete`.
- **Symptom:** A commit kept a deleted month beside a later append, and fits accepted that snapshot.
- **Cause:** Only workers with a log counted as copies of a table.
- **Fix:** A file that a table has removed, and that only workers without a log have, is refused as `mixed_table_versions`.
- **Cost:** Moving a table's file to a worker without a log needs one stated result. Speed was not measured.
- **Test:** `test_replica_without_the_log_keeps_no_deleted_file`.
