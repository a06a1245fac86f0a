# A delivery that was committed during a run's wait escaped the delivery ratio

- **Found by:** an independent tester (a model): `concurrent_commit_dilutes_missed_delivery`.
- **Showed:** A delivery with 0 of 455 expected claims was published.
- **Cause:** An early job scores no delivery alone, and the run adopted it whatever the candidate's parent.
- **Fix:** A run adopts an early job only if its snapshot has one new delivery.
- **Cost:** Such a run loses the overlap with its commit.
- **Test:** `test_delivery_that_precedes_a_waiting_commit_is_scored_alone` in `tests/end_to_end/nights/test_run_order.py`.
