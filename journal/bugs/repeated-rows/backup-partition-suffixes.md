# A backup partition with another suffix counted twice

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `backup_partition_doubles_rows`.
- **Showed:** `month=2030-02_old/` passed a key that includes `month` (6 SE).
- **Cause:** few suffixes were known, and a declared type switched the check off.
- **Fix:** backup suffixes count in declared columns too. `_old` and similar ones count after a digit or with an equal row count; `.new`, `_v2` and dates only with the latter. Any other prefix or suffix counts on evidence of a copy: a file with the original's bytes on one worker, the row count that the original had before this commit replaced its files, or the present row count of a period. `g` and `gold` are distinct.
- **Limit:** a copy under an unrelated label is a partition with the same policies, which must commit (`valid_equal_months_commit`). The two have the same files, times and request, so no fix is possible.
- **Second fix:** a worker also hashes a file as if it were in each of its partitions whose value the file's extends. If any snapshot had that id, the file is a copy, even of a replaced original. Such files are read once more; not measured.
- **Cost:** such distinct labels need `--allow-repeats` once.
- **Test:** `tests/datasets/test_partition_spellings.py` and `tests/end_to_end/commits/test_repeated_rows.py`.
