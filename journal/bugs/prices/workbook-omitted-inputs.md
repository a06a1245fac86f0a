# The workbook omitted a column's scale and an inner lookup table

- **Found by:** an independent tester (a model): `workbook_omits_declared_scale`, `workbook_omits_inner_lookup_table`.
- **Showed:** 222 of 8,000 policies got the next band, and no sheet had the postcodes.
- **Cause:** The summary ignored the column types, and every lookup of a tabulated offset counted as tabulated.
- **Fix:** The summary states each scale, zone and padding. A lookup in the key of another gets its sheet.
- **Cost:** None.
- **Test:** `tests/results/export/test_workbook_rules.py`.
