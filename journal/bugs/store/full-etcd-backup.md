# The compactions of a full etcd ended its backups

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `full_etcd_cannot_be_backed_up`.
- **Symptom.** 6 of 10 backups failed.
- **Cause.** Every retry of a delayed job compacted the revision that the backup was reading.
- **Fix.** The leader compacts again only after another write, and a backup then starts again.
- **Cost.** Not measured.
- **Test.** `store/test_full_store.py`
