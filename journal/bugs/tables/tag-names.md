# A tag with a leading zero selected another tag

- **Found by** an independent tester (a model): `iceberg_tag_with_leading_zero`.
- **Showed:** `--table-version 01` committed the tag `1`. Long numbers and names with `=` were refused.
- **Cause:** The command converted the text before its meaning was known.
- **Fix:** Only a canonical 63-bit number becomes an integer. For an Iceberg table, a prefix that does not name the table belongs to the tag. Delta still accepts leading zeros.
- **Cost:** None. The first commit of a directory with a version hint still takes the text before `=` for a table's name.
- **Test:** `tests/shared/test_iceberg_tables.py`.
