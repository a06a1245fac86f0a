# Wider limits or a model's deletion ended its hold

- **Found by:** an independent tester (a model): `k54_model_update_ends_hold`, `k54_model_delete_ends_hold`.
- **Showed:** A night without claims was published without an acceptance.
- **Cause:** A hold was a field of a result, and a run of the held delivery judged it again with the present limits.
- **Fix:** Holds are a record of the dataset, which only an acceptance changes.
- **Cost:** Limits that were too tight now need an acceptance too. A write that opens or ends a hold has one more key.
- **Test:** `test_hold_outlasts_a_change_of_its_model` in `tests/end_to_end/nights/test_held_deliveries.py`, and
  `tests/compatibility/test_holds.py`.
