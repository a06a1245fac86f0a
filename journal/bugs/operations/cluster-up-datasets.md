# `cluster up` committed a part of a dataset, or missed one

- **Found by.** An independent tester (a model), on commits and the operator's tools.
- **Scripts.** `cluster_up_overrides_dataset`, `cluster_up_skips_broken_worker_link`,
  `cluster_up_misses_underscore_partitions`.
- **Symptom.** It replaced declared settings, and committed the files of some workers.
- **Cause.** It created every dataset without a snapshot from the directories that it could see.
- **Fix.** It creates and commits again only what it has created itself. A broken link counts as a worker with files,
  and `_NAME=VALUE` as content.
- **Cost.** A declared dataset needs `dataset commit`.
- **Test.** `end_to_end/operations/test_local_cluster.py`
