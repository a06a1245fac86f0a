# A held night or a model's update hid a faulty night

- **Found by:** an independent tester (a model): `uneven_fault_holds_correct_night`, and the review of the rules of holds.
- **Showed:** A night that distorted the relativities behind another cause, or cancelled a held night's rate change, got no hold, and a large night diluted it. A correct night that was judged with a faulty one stayed held after the revert.
- **Cause:** A result had each delivery's totals, but only the joint root mean square change.
- **Fix:** The job [measures each delivery's own change](../../delivery-rates.md), and the verdict uses that.
- **Cost:** One pass over all rows and two over the new ones, only behind a hold or with a broken rate limit.
- **Test:** `tests/programs/refit/test_delivery_rates.py`, and `tests/end_to_end/nights/test_undecided_deliveries.py`.
