# The retry of two failed nights retained the newest files

- **Found by:** an independent tester (a model): `two_failed_nights_retain_newest_files`.
- **Showed:** The next full list had 500 rows of 4,500.
- **Cause:** Later deliveries were found only through finished ones.
- **Fix:** `close` raises `ValueError` if it shares files with a delivery whose name does not sort earlier and whose chain ends at a name without a journal. The chain alone cannot decide: an earlier night has such a chain too, if `delivery create` wrote the nights around it. So only a name of the same form that sorts earlier exempts a delivery. At first only a later name refused, which left names without an order unprotected. The script does not catch that refusal, and exits with 2.
- **Cost:** Such nights must be run again from the latest to the earliest. With unordered names, a writer that follows another program's delivery is refused until the earlier journal is deleted.
- **Test:** `tests/producer/test_writer.py`.
