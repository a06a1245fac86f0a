# A retried night retained the files of a night that had skipped it

- **Found by:** an independent tester (a model): `retried_night_retains_newer_files`.
- **Showed:** Night 2 failed, night 3 named night 1 or no predecessor, and night 2 was run again. Its `close` retained night 3's committed file, and the month went back from 3,000 rows to 2,000.
- **Cause:** A delivery whose chain of `previous` met this one's was never compared by its name.
- **Fix:** `close` refuses if a delivery that changes the same files sorts after this one and its stated predecessors, and does not follow it. For names without an order, such as those of months, it refuses if that delivery continues from the same predecessor (`retried_night_with_other_name_retains_newer_files`).
- **Cost:** A backfill with an earlier name must state `previous`, if a later night has changed its files.
- **Test:** `test_retry_is_refused_after_a_later_night_that_skipped_it` in `tests/producer/test_writer.py`.
