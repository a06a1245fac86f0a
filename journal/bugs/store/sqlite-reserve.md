# Another program took SQLite's reserve

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `full_disk_disables_sqlite_store`, `full_sqlite_cannot_be_backed_up`.
- **Symptom.** On a full disk, deletions, restarts and backups failed.
- **Cause.** The whole reserve was released at once, and reads never used it.
- **Fix.** Opening, reading and deleting release 64 KiB at a time and retry at once. The log is reused, and its space is
  reclaimed at closing. A program that wins every one of these races can still drain the reserve.
- **Not adopted.** A persistent log: SQLite would replay it onto a database file that an operator has replaced.
- **Cost.** Not measured.
- **Test.** `store/test_full_store.py`
