# A backup held the whole store in memory

- **Found by:** a developer (a model), while measuring [five years of results](../../keeping-all-results.md).
- **Showed:** A backup or a restore needed as much memory as the store's size, which is 8.9 GiB after five years.
- **Cause:** All entries were read into one dictionary before their verification. Also, etcd kept the backup's revision for only five to ten minutes, whatever the store's size.
- **Fix:** Each blob is verified as it is copied, and only the records are kept. A restore reads each entry when it needs it. The interval of etcd's compactions grows with the store.
- **Cost:** A restore reads its file three times. A damaged store is noticed after its temporary copy has been written.
- **Test:** `test_backup_and_restore_do_not_hold_all_results_in_memory`.
