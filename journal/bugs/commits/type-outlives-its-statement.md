# A column's type survived a revert, and was lost by a rename

- **Found by:** an independent tester (a model): `k58_revert_keeps_column_type`, `renamed_column_loses_declared_type`.
- **Showed:** One formula had 5 coefficients for 2 after a revert. After a rename in Iceberg, a factor became a slope.
- **Cause:** A revert changed only blocks, and declarations are kept by name.
- **Fix:** A revert restores each definition that its delivery changed and no later one did, and drops a column that only it had.
  A commit that replaces all rows, loses a declared column and gains an undeclared one of another type asks for that type. Two
  columns that swap their names are not detected.
- **Cost:** Such a revert visits every block's schema. A rename of a declared column needs `--column-type` once.
- **Test:** `tests/end_to_end/commits/test_stated_types.py`.
