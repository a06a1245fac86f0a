# A delayed commit reverted a column type

- **Found by:** an independent tester (a model), on faults.
- **Scripts:** `stale_parent_undoes_column_type`.
- **Showed:** a factor became a slope.
- **Cause:** an old parent was refused only if files changed.
- **Fix:** a changed declaration is refused too.
- **Cost:** none.
- **Test:** `tests/end_to_end/commits/test_repeated_rows.py`.
