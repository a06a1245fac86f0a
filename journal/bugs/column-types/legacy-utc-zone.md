# INT96 in UTC that 0.4.0 committed refused another zone

- **Found by:** an independent tester (a model), on the fixes to reading input: `utc_dataset_refuses_other_zone`.
- **Symptom:** A delivery in Asia/Tokyo was refused, although a new dataset converts it.
- **Cause:** `restore_zone` turned UTC into no zone.
- **Fix:** UTC is restored like any other zone.
- **Cost:** Not measured.
- **Test:** `tests/datasets/test_schemas.py::test_legacy_utc_column_gets_the_type_of_a_new_dataset`.
