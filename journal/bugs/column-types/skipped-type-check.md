# A type check that did not run passed

- **Found by:** an independent tester (a model), on faults.
- **Scripts:** `restart_skips_type_check`, `missing_key_column_skips_type_check`.
- **Showed:** `--column-type zone=number` committed with 20,000 values `north`.
- **Cause:** without new files, a failed exchange was ignored.
- **Fix:** a commit that saves a changed type waits for the holders, and is otherwise refused as `comparison_failed`.
- **Cost:** such a commit can wait for 60 s.
- **Test:** `tests/end_to_end/commits/test_repeated_rows.py`.
