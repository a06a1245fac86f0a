# The query gave a default to a padded key

- **Found by:** an independent tester (a model): `query_gives_default_to_padded_key`.
- **Showed:** A key with U+3000 got 0.79, and `predict` refused it.
- **Cause:** The query trimmed five characters, and `predict` all of Unicode's spaces.
- **Fix:** Its list is computed from `str.isspace`.
- **Cost:** None.
- **Test:** `tests/results/export/test_sql_column_types.py`.
