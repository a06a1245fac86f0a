# A delayed erasure expired a later tag

- **Found by** an independent tester (a model): `delayed_erasure_expires_tagged_snapshot`.
- **Showed:** A stalled copy of the request erased a file that was still live when the command ran.
- **Cause:** `parent` limited `keep`, but not `erase`.
- **Fix:** An erasure sees only the snapshots up to its `parent`.
- **Cost:** none.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`.
