# PostgreSQL ignored the summer time of CET

- **Found by:** an independent tester (a model): `postgresql_ignores_summer_time_of_cet`.
- **Showed:** 1,400 of 2,400 prices were those of the month before.
- **Cause:** PostgreSQL prefers the abbreviation `CET`, a fixed offset, to the zone of that name.
- **Fix:** The query names the zone to which the tz database links it, such as `Europe/Brussels`.
- **Cost:** Before release 2024b of the tz database, these zones had histories of their own, which differ from their targets in some years up to 1996.
- **Test:** `tests/results/export/test_sql_column_types.py`.
