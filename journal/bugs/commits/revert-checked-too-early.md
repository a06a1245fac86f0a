# A revert relied on an outdated check

- **Found by:** an independent tester (a model): `second_revert_leaves_delivery`, `waiting_revert_restores_erased_file`.
- **Showed:** A revert exited with 0 and left the bad file, or restored a file that had just been erased.
- **Cause:** A committed name skipped all checks, and the expiry was checked once, before the commit's lock.
- **Fix:** The repetition of a revert that was undone is refused, and asks for `--name`. Each attempt checks the expiry under the
  lock.
- **Cost:** None.
- **Test:** `tests/datasets/test_sources.py`.
