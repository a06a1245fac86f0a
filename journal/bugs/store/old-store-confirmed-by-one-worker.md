# One equally old worker confirmed an old store

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `old_store_is_served_before_late_worker`.
- **Symptom.** A fit had half of the committed rows while the worker that knew better was down.
- **Cause.** Any one worker confirmed the store after 1.5 s.
- **Fix.** A cold start waits for a majority of the members that had files at a commit. One worker suffices if it
  reports a leadership that this process saw alive. Writes do not wait for a majority, so a commit that only a minority
  saw is still detected only when one of them returns.
- **Cost.** After a cold start with half of those workers down, requests wait for `store confirm`.
- **Test.** `store/test_cluster_restore.py`
