# `cluster up` waited for workers that it had removed

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `cluster_up_fails_after_directories_merge`.
- **Symptom.** It exited with 1 after half of the directories were merged into the others.
- **Cause.** The removed workers counted towards the majority at a cold start.
- **Fix.** It confirms the store once every existing worker has reported.
- **Cost.** Not measured.
- **Test.** `store/test_cluster_restore.py`
