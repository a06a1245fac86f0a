# A snapshot id undid a committed change of the schema

- **Found by** an independent tester (a model): `iceberg_snapshot_id_undoes_schema_change`.
- **Showed:** The dropped column was fitted again: 0.2020 instead of 0.4050. After a commit by id, a change of the schema was reported as uncommitted files.
- **Cause:** A change of the schema makes no snapshot, and a commit saved only the snapshot.
- **Fix:** It saves the schema's id too. The committed snapshot keeps that schema, and a later one with an earlier schema is `table_conflict`. A fit's refusal names the schema.
- **Cost:** The protection begins with the first commit after the upgrade.
- **Test:** `tests/shared/test_iceberg_tables.py`.
