# A correction removed another producer's restored file

- **Found by:** an independent tester (a model): `correction_drops_other_parts_restored_rows`, `correction_drops_other_workers_local_path`.
- **Showed:** 2,000 rows of 4,000.
- **Cause:** A writer's glob, or a rewritten path, selected restored blocks of other parts and of other workers.
- **Fix:** They select only for a delivery without parts, within a revert all of whose dropped blocks it removes. Otherwise the commit asks. The pairing of files by directory is deleted.
- **Cost:** A correction by id that is partial or has parts needs a person or a row count. So does a partial one by glob.
- **Test:** `tests/datasets/scenarios/deliveries.txt`.
