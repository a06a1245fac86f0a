# The delivery after a revert doubled rows, or was refused

- **Found by:** an independent tester (a model): `delivery_after_revert_keeps_restored_files`, `k58_revert_refuses_next_delivery`,
  `revert_refuses_every_later_scan`.
- **Showed:** 8,000 rows of 4,000 policies. A correction by ids had to be edited by hand, and a scan refused the restored file in
  `_retained/`.
- **Cause:** Only removals by id were compared with reverts, and they did not say what they replace.
- **Fix:** `datasets/reverted_blocks.py`; see [the decision](../../stated-commits.md#after-a-revert). A revert's record has its
  restored ids, for which a scan with a count accepts a retained file. A revert of 0.6.0 lacks them.
- **Cost:** One question after a revert, if the files do not show what a delivery replaces. A leader loads two snapshots for each
  revert, once.
- **Test:** `tests/datasets/scenarios/deliveries.txt`, `tests/datasets/test_sources.py`.
