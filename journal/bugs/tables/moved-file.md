# A moved file refused a job on an earlier snapshot

- **Found by** an independent tester (a model): `moved_file_refuses_earlier_snapshot`.
- **Showed:** `unreadable_block`, while a worker was loading the block from its new path.
- **Cause:** One failed source made its block unreadable.
- **Fix:** All sources of the block must have failed.
- **Cost:** None.
- **Test:** `tests/shared/test_storage_errors.py`.
