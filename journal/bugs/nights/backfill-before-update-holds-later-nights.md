# A backfill before an accepted update stopped all later nights

- **Found by:** an independent tester (a model): `backfill_after_update_holds_later_nights`.
- **Showed:** The backfill opened a hold on a correct delivery, which two published results had.
- **Cause:** It is compared with a result of the earlier model, so the update breaks its limits.
- **Fix:** If the updated model has a later published result, such a backfill holds only the deliveries that break a limit by themselves. Its own result is still held.
- **Cost:** None.
- **Test:** `tests/end_to_end/nights/test_held_deliveries.py`.
