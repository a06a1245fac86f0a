# A rebuilt Delta table with a new column counted beside its lagging replica

- **Found by:** the developers, as a limit of the fix in `bugs/delta/mixed-delta-versions.md`.
- **Showed:** without a key, a first commit counted every row twice.
- **Cause:** the two tables look like shards, and a row's hash covers all its columns.
- **Fix:** a commit with a new table, no key and no stated result first compares rows on the columns that all tables have.
- **Limit:** changed values still pass; that file has the pair of histories.
- **Cost:** if the tables' columns differ, that commit can read all files twice. Speed: not measured.
- **Test:** `test_new_table_with_another_column_is_compared_on_common_columns`.
