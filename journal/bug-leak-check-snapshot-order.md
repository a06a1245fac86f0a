# The leak check ordered snapshots by their hashes

- **Found by** an independent tester (a model), on results: `leak_check_orders_snapshots_by_hash`,
  `leak_check_refuses_earlier_severity`.
- **Symptom:** A pure premium accepted a later severity model in 3 of 7 months, and refused an earlier one in 2 of 6.
- **Cause:** The check assumed that a snapshot's id begins with its number.
- **Fix:** The coordinator decides from the store. A leak needs evaluated blocks that the frequency model lacks, and
  either the severity model has one of them, or its snapshot was committed later, since files may have been rewritten.
  An unknown snapshot counts as a leak. Rows that arrived after a later severity model are still refused unless its
  `where` excludes them.
- **Cost:** not measured.
- **Test:** `tests/end_to_end/test_result_outcomes.py`.
