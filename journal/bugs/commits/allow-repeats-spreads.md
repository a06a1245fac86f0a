# One delivery's `allow_repeats` admitted another's repeats

- **Found by:** an independent tester (a model): `backlog_spreads_allow_repeats`, `outage_spreads_allow_repeats`.
- **Showed:** A fit had 62,000 rows of 42,000 keys.
- **Cause:** A backlog and a deferred comparison joined the globs of all their deliveries.
- **Fix:** `RepeatAllowances` knows which delivery added each block, and of two deliveries the later one repeats.
  `DeferredComparison.delivery_globs` has each commit's own. A record of 0.6.0 keeps its joined globs, for its own commit only.
- **Cost:** A deferred comparison with any glob loads each snapshot since its base.
- **Test:** `tests/end_to_end/commits/test_row_identity.py`.
