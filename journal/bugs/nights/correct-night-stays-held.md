# A correct night stayed held after its cause was gone

- **Found by:** an independent tester (a model): `k55_correct_night_stays_held_after_revert`,
  `undone_model_update_stays_held`.
- **Showed:** A night behind a reverted one, and a night of an undone update, held every later night.
- **Cause:** A broken rate limit held every new delivery, whatever else explained it.
- **Fix:** A delivery is held if it breaks a limit by itself, or if nothing else explains the limit. A hold of the second
  kind is suspended while an update of the model is undone.
- **Cost:** A night that breaks only the limit on the root mean square can pass as a missed delivery; see [the
  rules](../../holds-of-datasets.md).
- **Test:** `tests/coordinator/models/test_causes.py`, and `test_correct_night_is_free_once_the_faulty_one_is_reverted` and
  `test_undone_update_frees_only_a_delivery_that_broke_no_limit_by_itself` in
  `tests/end_to_end/nights/test_held_deliveries.py`.
