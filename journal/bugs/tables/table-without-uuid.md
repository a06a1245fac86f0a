# An Iceberg table without a UUID never fitted

- **Found by** an independent tester (a model): `iceberg_v1_without_uuid_never_fits`.
- **Showed:** `uncommitted_changes` directly after its commit.
- **Cause:** pyiceberg draws a UUID for each read.
- **Fix:** The table's location is then its id.
- **Cost:** None.
- **Test:** `tests/shared/test_iceberg_tables.py`.
