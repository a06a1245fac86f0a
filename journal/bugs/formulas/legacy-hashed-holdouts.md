# A refit hashed two kinds of column differently from its earlier release

- **Found by:** an independent tester (a model), on the operator's tools: `upgrade_changes_hashed_holdout`.
- **Symptom:** The holdouts `hash(fillna(id, 0))` of uint64, and `hash(start)` of zoned INT96 from 0.3.0, changed.
- **Cause:** `fillna` no longer rounds, and the dataset's zone was applied to times that the fit read in UTC.
- **Fix:** A legacy column keeps that rounding, and gets no zone unless the fit saved one.
- **Cost:** Not measured.
- **Test:** `tests/end_to_end/earlier_releases/test_legacy_holdouts.py`.
