# A backup of a lost, old or damaged store replaced the good one

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `empty_store_overwrites_backup`, `old_store_overwrites_backup`, `damaged_store_overwrites_backup`.
- **Symptom.** The scheduled backup exited with 0, and the last complete fits were then in no file.
- **Cause.** `write_backup` checked neither the entries nor the file that it replaced.
- **Fix.** One function verifies every checksum and reference. A backup replaces only its ancestor, by term and
  revision. A leader marks a store that is behind, and a backup of it to a new name exits with 1.
- **Cost.** After the restore of an earlier backup, the later file must be moved away. The time of the verification was
  not measured.
- **Test.** `store/test_backup.py`, `store/test_cluster_restore.py`
