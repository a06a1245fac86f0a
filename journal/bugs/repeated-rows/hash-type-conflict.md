# A pure premium hashed a severity column with the type of the frequency model

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `pure_premium_changes_hashed_column`, `leak_check_misses_other_dataset key_type`.
- **Showed:** `expected` was not the product of the predictions, and different holdouts passed as equal.
- **Cause:** The product has one type for each column, and `hash` depends on the kind.
- **Fix:** Such a predictor is refused, and such a condition excludes no claim.
- **Cost:** Not measured.
- **Test:** `programs/test_pure_premium_frames.py`.
