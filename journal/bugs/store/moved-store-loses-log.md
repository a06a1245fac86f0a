# A briefly moved database lost its write-ahead log

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `briefly_moved_store_loses_log`.
- **Symptom.** A confirmed fit was in no file after `store.sqlite` was renamed and renamed back.
- **Cause.** The next leadership created an empty database, and SQLite then discarded the log.
- **Fix.** No database is created beside a log. A running coordinator waits for the file, and a new process exits with
  the remedy.
- **Cost.** After the loss of the database alone, its log must be moved away before a restore.
- **Test.** `store/test_damage.py`
