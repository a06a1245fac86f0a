# A numeric idempotency key refused every later night

- **Found by:** an independent tester (a model): `numeric_key_refuses_later_nights`. It was a regression from 0.6.0.
- **Showed:** Night 20300103 was `out_of_order` behind "night 1893542400".
- **Cause:** Every delivery's name could count as a night, also one that came from a key.
- **Fix:** Only a stated name counts, and only if its numbers have at most one digit more or fewer than the night's.
- **Cost:** None.
- **Test:** `tests/end_to_end/nights/test_night_order.py`.
