# A Delta table's INT96 instants were read as local times

- **Found by:** An independent tester (a model), on clients and connectors.
- **Scripts:** `clients/delta_int96_ignores_table_type`.
- **Symptom:** With a declared time zone, `OPTIMIZE` changed a coefficient by 10.7 standard errors.
- **Cause:** Only the table's schema says that the values are UTC, and it applied only to partition columns.
- **Fix:** The commit sets `stores_utc` in the column's type. Setting the zone on the worker was rejected: pieces,
  copies without a log and caches would have read the same block in another way.
- **Cost:** A field in the schema and in saved fits. `predict` with such a fit also reads stored timestamps without a
  zone as UTC.
- **Test:** `tests/coordinator/test_scanned_commits.py`.
