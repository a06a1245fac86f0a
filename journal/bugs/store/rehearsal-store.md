# A store that was restored as a rehearsal outranked later commits

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `rehearsal_store_is_served`.
- **Symptom.** A fit on it had half of the committed rows.
- **Cause.** A restore's time was compared with the other store's creation.
- **Fix.** A revision has the time of its write, and a restore supersedes only earlier writes.
- **Cost.** A restore on a machine whose clock is behind the last write needs `--accept-current` later.
- **Test.** `store/test_backup.py`
