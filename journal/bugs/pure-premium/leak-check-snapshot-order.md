# The leak check ordered snapshots by their hashes

- **Found by** an independent tester (a model), on results: `leak_check_orders_snapshots_by_hash`,
  `leak_check_refuses_earlier_severity`.
- **Symptom:** A pure premium accepted a later severity model in 3 of 7 months, and refused an earlier one in 2 of 6.
- **Cause:** The check assumed that a snapshot's id begins with its number.
- **Fix:** The coordinator lists the evaluated blocks that the frequency model lacks and the severity model has, and
  one pass looks for selected claims in them. If a block of the severity model alone has gone, its possible rewrites
  count too (`redelivered_month_leaks`): every new block if that model is the later one, and otherwise those with its
  path, directory or row count, unless the frequency model's snapshot has that too.
  An unknown snapshot counts as having every block.
- **Remains:** A file that is removed before the frequency fit, and rewritten with another name and size, leaves
  the same records as a rolling window, which must be accepted.
- **Cost:** not measured.
- **Test:** `tests/end_to_end/jobs/test_result_outcomes.py`.
