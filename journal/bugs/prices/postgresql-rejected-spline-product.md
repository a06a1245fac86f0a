# PostgreSQL rejected the query of a product of splines

- **Found by:** an independent tester (a model): `postgresql_rejects_query_of_spline_product`.
- **Showed:** `number of columns (1802) exceeds limit (1664)`.
- **Cause:** The limit also applies to a lateral subquery's references to earlier stages, of which the sum of 900 products has 1,802. Leaving the products unbound was not enough.
- **Fix:** A stage is limited by its references, and a long sum is bound in parts.
- **Cost:** Large models have more stages. Not measured.
- **Test:** `tests/results/export/test_sql_column_types.py`.
