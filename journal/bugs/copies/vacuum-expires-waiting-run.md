# A vacuum expired the snapshot of a waiting run

- **Found by** an independent tester (a model): `vacuum_expires_snapshot_of_waiting_run`.
- **Showed:** An accepted run was refused as `expired_snapshot`.
- **Cause:** An unfinished run counted as a result, which `--expire-results` overrides.
- **Fix:** It counts as a job: it keeps its snapshot, and refuses an erasure of it.
- **Cost:** none.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`.
