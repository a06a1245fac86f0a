# A column that one Delta table dropped made another's rows look repeated

- **Found by:** An independent tester (a model), on the fixes for Delta tables.
- **Script:** `dropped_column_refuses_other_table`.
- **Symptom:** A delivery that differed from committed rows only in that column was refused as `repeated_rows`.
- **Cause:** The one index of row hashes omits the dropped columns of all tables.
- **Fix:** A match is compared again with the columns of the tables that have the matching files. Hashing each block by
  its worker's log was rejected, since a lagging replica would give other hashes under the same cache key.
- **Cost:** Such a commit reads all files again, and so does the next one; not measured.
- **Test:** `tests/end_to_end/test_delta_copies.py`.
