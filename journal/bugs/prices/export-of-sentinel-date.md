# `export` crashed on the first or last date of a zone

- **Found by:** an independent tester (a model): `export_crashes_on_sentinel_date`.
- **Showed:** `OverflowError`.
- **Cause:** In UTC, the instant is outside the years of Python's `datetime`.
- **Fix:** The literal is the nearest such time plus an interval.
- **Cost:** None.
- **Test:** `tests/results/export/test_sql_column_types.py`.
