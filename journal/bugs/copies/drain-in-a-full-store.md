# A drain that got `store_full` had taken effect

- **Found by:** an independent tester (a model): `full_store_refuses_drain_that_takes_effect`.
- **Showed:** The request got 507, and the worker was draining. Its refusal was not saved, so it also counted as drained.
- **Cause:** A drain has two writes, and the store became full between them.
- **Fix:** The second write, of the verdict, uses the store's reserve. The first still fails without any change.
- **Cost:** None. An unchanged verdict is not written again.
- **Test:** `tests/store/test_full_store.py`, `test_full_store_saves_the_refusal_of_a_saved_drain`.
