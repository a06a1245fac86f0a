# A table's removed file was committed as a plain file

- **Found by:** an independent tester (a model): `k21_removed_delta_file_becomes_plain`.
- **Showed:** 60,000 rows of 40,000.
- **Cause:** After a `VACUUM`, nothing relates a file in a copy without a log to its table, and the row count that reveals it was
  optional.
- **Fix:** Beside a table, a scan adds a plain file only with a row count.
- **Cost:** Such datasets need `--expect-rows` for each new plain file, as the manual already advised.
- **Test:** `tests/datasets/test_table_shards.py`.
