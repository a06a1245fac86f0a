# Delta tables with equal or overlapping files and separate logs were refused

- **Found by:** An independent tester (a model), on the fixes for Delta tables.
- **Scripts:** `replica_vacuum_refuses_primary_append`, `converted_ring_is_refused`.
- **Symptom:** After each copy had run its own `VACUUM` or conversion, the next mirrored append got `outdated_table`.
  Converting directories that share only some files got `mixed_table_versions`.
- **Cause:** A commit saved one copy's version for all, and took any two holders of a block for copies of one table.
- **Fix:** Diverged copies with equal live files keep their own versions. They stay one table, and each may continue from
  either version. Two holders that both keep a block, and both have other files, are separate tables.
- **Cost:** Not measured.
- **Test:** `tests/coordinator/test_delta_conversions.py`.
