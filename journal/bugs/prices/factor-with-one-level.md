# A query priced every label of a factor with one level

- **Found by:** an independent tester (a model): `query_ignores_factor_with_one_level`.
- **Showed:** After a fit of `cover` with `where = "cover == 'a'"`, both queries priced other labels and nulls, which `predict` refuses.
- **Cause:** Such a factor has no column and so no term, and the exports read only terms.
- **Fix:** Tables and exports give it a term with its reference level. That crashed the export of a column that was null in all fitted rows, and so has no type (`null_column_crashes_export`). The query now prices only its nulls, or every row if the factor has a fallback (`query_ignores_fallback_of_null_column`).
- **Cost:** The tables and the report of such a fit have one more row.
- **Test:** `test_factor_with_one_level_prices_no_other_label` in `tests/results/export/test_sql_models.py`.
