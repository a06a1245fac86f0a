# Open: a pure premium misses a leak through another dataset

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `leak_check_misses_other_dataset split`.
- **Showed:** A severity model of the dataset `claims` had seen the claims of the dataset `test`.
- **Cause:** No record relates the rows of two datasets.
- **Fix:** None implemented. A dataset of all claims and one of the training claims leave records that differ only in hashes and
  row counts, so a refusal on records would refuse the correct one too. It needs a keyed sample of claims from the workers.
- **Cost:** None.
- **Test:** `end_to_end/test_pure_premium_checks.py` (xfail).
