# A dropped Delta column hid repeated rows, and left earlier snapshots

- **Found by:** An independent tester (a model), on the fixes for Delta tables and jobs.
- **Scripts:** `dropped_column_hides_repeated_file`, `dropped_column_loses_earlier_snapshot`.
- **Symptom:** After a table dropped a column, a repeated file committed, and an earlier snapshot's fit lacked the
  column.
- **Cause:** The scanner hid the column from every snapshot, and the key of saved row hashes did not cover it.
- **Fix:** The column stays readable. The hash settings name it, and rows are hashed without it.
- **Cost:** A keyless commit reads all files again when the set of such columns changes; not measured.
- **Test:** `tests/end_to_end/delta/test_delta_tables.py`.
