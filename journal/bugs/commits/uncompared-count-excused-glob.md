# A count that nobody compared excused a glob without a match

- **Found by:** an independent tester (a model): `backlog_skips_glob_and_count`.
- **Showed:** 6,000 rows of 4,000.
- **Cause:** The glob was not checked because a count was stated, and the count was not checked because a later delivery had overwritten a file.
- **Fix:** Such a glob needs a later count that is compared, or a later full list.
- **Cost:** None for a delivery whose globs match.
- **Test:** `tests/datasets/scenarios/deliveries.txt`.
