# An import put a hold on a delivery that lacked the held rows

- **Found by:** an independent tester (a model): `recovery_by_backlog_loses_hold`, `early_import_misplaces_hold`.
- **Showed:** After a restore, held rows were published if a backlog had overwritten their file, or if the import preceded their commit and followed another.
- **Cause:** A stated hold was opened on a delivery without blocks, or dropped if its name was unknown. A result with a provisional hold was not judged again.
- **Fix:** The later deliveries of that backlog inherit the hold, and the result's own commit does so for an unknown name. A held result is judged again when its commit is repeated.
- **Cost:** Correct deliveries of such a backlog need an acceptance.
- **Test:** `tests/end_to_end/nights/test_run_faults.py`.
