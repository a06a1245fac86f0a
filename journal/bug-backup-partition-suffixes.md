# A backup partition with another suffix counted twice

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `backup_partition_doubles_rows`.
- **Showed:** `month=2030-02_old/` passed a key that includes `month` (6 SE).
- **Cause:** few suffixes were known, and a declared type switched the check off.
- **Fix:** backup suffixes count in declared columns too. `_old` and similar ones count after a digit or with an equal row count; `.new`, `_v2` and dates only with the latter. Other names still pass, since the key calls their rows distinct.
- **Cost:** such distinct labels need `--allow-repeats` once.
- **Test:** `tests/datasets/test_partition_spellings.py`.
