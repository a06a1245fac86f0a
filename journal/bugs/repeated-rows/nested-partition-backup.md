# The backup of a nested partition counted twice

- **Found by:** an independent tester (a model), on the fixes to the commit rules.
- **Script:** `nested_partition_backup_counts_twice`.
- **Showed:** `year=2024/month=03_before_fix` committed beside its correction (21 SE).
- **Cause:** its row count was compared with that of `month=03` in all years.
- **Fix:** `partition_spellings.py` also compares the row counts within each parent directory.
- **Cost:** not measured.
- **Test:** `test_backup_of_a_nested_partition_is_refused`.
