# Unused field ids refused a Delta table

- **Found by** an independent tester (a model): `delta_unused_field_ids_refuse_table`.
- **Showed:** `two of its columns have the same field id`, without column mapping.
- **Cause:** The ids were read for every table.
- **Fix:** They are read only if the table's schema has ids.
- **Cost:** None.
- **Test:** `tests/shared/test_delta_locations.py`.
