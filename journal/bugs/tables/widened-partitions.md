# A widened partition column made a Delta table unreadable

- **Found by** an independent tester (a model): `delta_widened_partition_column_refused`.
- **Showed:** `Failed to cast partition value`, for the whole table.
- **Cause:** `deltalake` parses only the new type's spelling of a value.
- **Fix:** It reads such a column as text, which the worker converts.
- **Cost:** The log of such a table is opened twice.
- **Test:** `tests/blocks/delta/test_delta_logs.py`.
