# Removed Delta files were misread

- **Found by:** An independent tester (a model), on the fixes for Delta tables and jobs.
- **Scripts:** `repartition_loses_earlier_snapshot`, `copied_table_has_temporary_files`.
- **Symptom:** An earlier snapshot was unreachable after a change of partitioning. A removed file with a new
  modification time was refused as temporary.
- **Cause:** Removed files were parsed with the latest partition types, and a checkpoint's removals were not read.
- **Fix:** A removed file has the types of the last version in which it was live, or the values that the worker saw
  then. The latest checkpoint's removals count.
- **Cost:** One more column read of the checkpoint when a log with expired versions changes; not measured.
- **Test:** `tests/blocks/delta/test_delta_logs.py`.
