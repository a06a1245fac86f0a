# The query left an old `prediction` column in place

- **Found by:** an independent tester (a model): `sql_existing_prediction_column`.
- **Showed:** DuckDB renamed the new column, so `prediction` had last year's prices.
- **Cause:** The query selects `p.*`, and cannot list the table's columns.
- **Fix:** It joins a row with that name and refers to it without a table, which both databases reject as ambiguous if the table has it too.
- **Cost:** None.
- **Test:** `tests/results/export/test_sql_column_types.py`.
