# The query had no price for the hash of a fraction

- **Found by:** an independent tester (a model): `query_hash_of_fraction_is_null`.
- **Showed:** All rows were `NULL`.
- **Cause:** Only whole numbers had a word of 64 bits in SQL.
- **Fix:** The query computes the IEEE 754 bits of a stored fraction. A computed one may differ in its last bit between the engines, so it stays `NULL`.
- **Cost:** Not measured.
- **Test:** `tests/results/export/test_sql_column_types.py`.
