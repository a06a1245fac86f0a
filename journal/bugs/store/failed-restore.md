# A restore destroyed the store that it could not replace, or refused a damaged one

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `failed_restore_erases_store`, `damaged_head_blocks_restore`.
- **Symptom.** On a full disk it said "Nothing was written" after deleting everything. A corrupt head stopped it, and a
  missing head waived `--overwrite`.
- **Cause.** It deleted first, and depended on the head that it replaced.
- **Fix.** It checks the space first, and counts the content without the head. A failure after the first write says that
  the store is partly restored.
- **Cost.** SQLite needs 8 MiB beyond the backup's size.
- **Test.** `store/test_backup.py`
