# `report` failed after the deletion of its dataset

- **Found by** an independent tester (a model): `report_fails_after_dataset_deletion`.
- **Showed:** Exit code 1 for a result that still exists.
- **Cause:** The optional evaluation tolerated an expired snapshot, but not an unknown one.
- **Fix:** It omits the exposures in both cases.
- **Cost:** none.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`.
