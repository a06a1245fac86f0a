# Links, hidden partitions and Hive's directories added wrong rows

- **Found by:** An independent tester (a model), on commits and on outside formats.
- **Scripts:** `commits/latest_link_doubles_partition`, `commits/hidden_partition_returns`,
  `protocols/hive_transactional_table_keeps_overwritten_rows`.
- **Symptom:** A link to a partition doubled it. `_month=1` returned after its last sibling left. An overwritten
  `delta_N_N` directory counted.
- **Cause:** Other partition values give the same file another identity, and a worker decided by its own directory
  alone. Hive's layout was unknown.
- **Fix:** `datasets/path_rule.py` refuses one inode as two blocks, and a partition column with a leading underscore
  that the other blocks lack. A scan refuses Hive's transactional directories by name.
- **Cost:** Three new refusals, and one dictionary of signatures in each scan that finds a change.
- **Test:** `tests/coordinator/test_scanned_commits.py`.
