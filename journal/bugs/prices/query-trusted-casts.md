# The query trusted the database's casts

- **Found by:** an independent tester (a model): `query_misprices_numbers_declared_as_text`, `query_misprices_boolean_in_place_of_text`, `sql_decimal_column_for_text`, `query_reads_local_times_as_utc`, `duckdb_rounds_nanoseconds_into_next_year`, `sql_date_style`, `sql_collation_repeats_rows`, `query_fails_on_one_invalid_date`.
- **Showed:** Up to all rows got a fallback's price or that of another month, a policy was returned twice, or one invalid date ended the query.
- **Cause:** The query listed a few wrong types and cast every other one, so the database's spelling, rounding, collation and settings decided the label.
- **Fix:** `results/export/sql_columns.py` lists the accepted types of each kind, converts each in a way that both databases agree on, and rejects a row whose value has no conversion. Text is cast to a time only after a pattern has shown that its date exists. A `REAL` whose text has lost digits is rejected.
- **Cost:** Text in place of a number, and an instant in place of a local time, now give `NULL`. A query of seven columns takes 1.0 to 1.7 s instead of 0.4 to 0.7 s for 2 million rows in DuckDB, and 0.6 to 0.7 s instead of 0.5 to 0.6 s for 100,000 in PostgreSQL (one thread, three alternating runs on a loaded machine).
- **Test:** `tests/results/export/test_sql_column_types.py`.
