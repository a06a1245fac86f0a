# A flipped bit in a record gave other rows or a traceback

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `flipped_snapshot_record_fits_other_rows`, `damaged_head_is_served`,
  `flipped_dataset_record_gives_traceback`, `damaged_change_log_gives_traceback`, `truncated_store_gives_traceback`.
- **Symptom.** A fit had 50,000 of 70,000 rows, an epoch went back, or the coordinator printed an exception group.
- **Cause.** Records had no checksum, nothing compared them with each other, and task groups wrapped `StoreFormatError`.
- **Fix.** Format 4 gives the head and each record a checksum, which the first leader adds to earlier records. Loading
  checks references and a replayed snapshot's counts. The coordinator unwraps the error.
- **Cost.** 9 bytes for each record. 0.4.0 refuses the store.
- **Test.** `store/test_damage.py`, `store/test_backup.py`
