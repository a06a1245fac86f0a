# The removal of a copy removed its original's rows

- **Found by:** an independent tester (a model): `removed_copy_removes_original`.
- **Showed:** 20,000 rows left the snapshot while their file stayed.
- **Cause:** The writer stated the id of every matched file.
- **Fix:** It omits an id that a whole file which stays has too.
- **Cost:** It hashes the remaining files that have the size and the partition values of a removed one.
- **Test:** `tests/producer/test_writer.py`.
