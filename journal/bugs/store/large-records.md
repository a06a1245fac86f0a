# A large schema exceeded one request to etcd

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `large_schema_ends_etcd_leaders`, `large_schema_backup_fails_on_etcd`.
- **Symptom.** Each leader repeated the write and lost its leadership. A SQLite backup could not be restored.
- **Cause.** Only blobs were split, and a rejection counted as an unknown outcome.
- **Fix.** A record above 128 KiB overflows into a blob beside its key. A restore into etcd splits earlier ones. A
  rejection for size fails only its request. Staged blobs are deleted in batches, since they could exceed etcd's 128
  operations.
- **Cost.** Not measured.
- **Test.** `store/test_large_writes.py`
