# `compare` counted a large commit's unlisted changes as unchanged blocks

- **Found by:** An independent tester (a model), on clients. Script:
  `compact_compare_counts_omitted_changes_as_unchanged`.
- **Showed:** After 50,500 new files, two compact results had 501 unchanged blocks instead of one.
- **Cause:** A commit lists at most 50,000 changes, and `omitted_counts` was ignored.
- **Fix:** The blocks are then reported as not compared, with the remedy of comparing the job ids.
- **Cost:** Such compact results have no list of changed blocks.
- **Test:** `tests/results/test_prices.py`.
