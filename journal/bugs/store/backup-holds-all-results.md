# A backup held the whole store in memory

- **Found by:** a developer (a model), while measuring [five years of results](../../keeping-all-results.md).
- **Showed:** A backup or a restore needed as much memory as the store's size, which is 8.9 GiB after five years.
- **Cause:** All entries were read into one dictionary before their verification. Also, etcd kept the backup's revision for only five to ten minutes, whatever the store's size.
- **Fix:** Each blob is verified as it is copied, and only the records are kept. A restore reads each entry when it needs it. The interval of etcd's compactions grows with the store.
  The restore into etcd showed two more faults. A member keeps its last 6,000 writes, so with writes of 1 MiB it had 3.3 GB of memory after 1.7 GB; they now have 256 KiB, and it stays at 2.6 GB.
  And one lost lease ended the restore after 31 minutes. It now leads again and continues, if the head is still its own. That was tested only on a small store.
- **Cost:** A restore reads its file three times. A damaged store is noticed after its temporary copy has been written.
- **Test:** `test_backup_and_restore_do_not_hold_all_results_in_memory`, `test_restore_makes_small_writes_to_etcd`, `test_restore_continues_after_a_lost_lease`.
