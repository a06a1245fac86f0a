# A coordinator acknowledged writes to a store that had been moved away

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `moved_store_acknowledges_lost_writes`.
- **Symptom.** A commit and a fit were gone after a restart.
- **Cause.** The lock and the connection stayed on the old inodes.
- **Fix.** Each write and confirmation compares the inodes of the database, its log and the lock. A difference ends the
  leadership.
- **Cost.** Not measured.
- **Test.** `store/test_damage.py`
