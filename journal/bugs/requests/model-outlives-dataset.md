# A model was registered while its dataset was deleted

- **Found by:** an independent tester (a model): `model_outlives_deleted_dataset`, and a `KeyError` in the load's logs.
- **Showed:** Both requests succeeded. A deletion soon after a leader's start also logged `preparation_failed`, and ended the preparation of the other datasets.
- **Cause:** The dataset was looked up before a wait, and not after it.
- **Fix:** A model's write checks it under the write lock, and the preparation skips a deleted dataset.
- **Cost:** None.
- **Test:** `tests/coordinator/leadership/test_deleted_datasets.py`.
