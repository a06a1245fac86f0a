# A parent that became a table was not noticed

- **Found by** an independent tester (a model): `converted_parent_is_not_noticed`.
- **Showed:** After the parent of a location was converted to a Delta table, which then deleted a partition, a fit had 10,000 rows. The table had 5,000.
- **Cause:** The parents were checked only when a listing was created, and a listing is cached while its files are unchanged.
- **Fix:** `find_plain_files`, which runs for every listing, checks the parents.
- **Cost:** Every listing of plain files makes a few list requests for each allowed directory above the location or a link's target.
- **Test:** `tests/shared/test_scan_rules.py`.
