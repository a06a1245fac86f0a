# A commit that replaced held files ended their hold

- **Found by:** an independent tester (a model): `k9_correction_dilutes_held_rows`, `shared_delta_rewrite_ends_hold`,
  `commit_role_publishes_held_rows_by_night`.
- **Showed:** 5,000 held rows without claims were published inside a larger file, or after an `OPTIMIZE` in shared storage. A
  `commit` token published 20,000 held rows by reusing the held `--night`.
- **Cause:** The coordinator inferred that a commit was a correction, from the files that it removed or from its night.
- **Fix:** Every commit that replaces held files inherits the hold. See [the rules](../../holds-of-datasets.md).
- **Cost:** One acceptance after a correction that no revert precedes.
- **Test:** `tests/coordinator/models/test_hold_histories.py`, and `test_correction_inherits_the_hold_until_it_is_accepted`
  and `test_delivery_of_the_same_night_ends_no_hold` in `tests/end_to_end/nights/test_held_deliveries.py`.
