# An absent worker made a location forbidden

- **Found by** an independent tester (a model): `absent_reader_makes_location_forbidden`.
- **Showed:** After a restart of the leader, a night ended with exit code 3 instead of 75.
- **Cause:** Only the workers that had connected to this leader counted as absent.
- **Fix:** The dataset's members count too.
- **Cost:** While a member is absent, a location that is really forbidden is `storage_unavailable`.
- **Test:** `tests/coordinator/shared/test_absent_listers.py`.
