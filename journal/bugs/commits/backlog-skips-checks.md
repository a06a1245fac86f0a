# A backlog skipped the checks of its earlier deliveries

- **Found by:** an independent tester (a model): `backlog_ignores_row_count`, `backlog_accepts_empty_full_list`.
- **Showed:** A failed export's empty list left 2,000 of 102,000 rows.
- **Cause:** Only the last delivery's count was compared.
- **Fix:** `datasets/row_counts.py` checks the result of each delivery. Only a later full list, or a correction of its files with
  a later count, excuses it.
- **Cost:** A backlog needs a final count if a file without an end line has a count that cannot be checked, because its files were
  overwritten. The first fix required that of every delivery, and `tests/simulation/test_deliveries.py` showed that it refused correct backlogs.
- **Test:** `tests/datasets/scenarios/deliveries.txt`, `tests/datasets/test_sources.py`.
