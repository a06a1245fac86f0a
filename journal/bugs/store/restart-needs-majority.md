# A coordinator's restart counted as a cold start

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `restart_with_one_of_two_replicas_never_serves`, `rolling_restart_leaves_store_unconfirmed`,
  `other_dataset_blocks_cold_start`.
- **Symptom.** With half of the workers down, a restarted coordinator answered `starting` until `store confirm`.
- **Cause.** Only a coordinator's own memory told a failover from a cold start.
- **Fix.** A worker reports whether its process was connected to a serving leader in the last 30 s, and one such worker
  confirms a store that has its revision. A majority of any one dataset was rejected: the single old worker of a small
  dataset would confirm an old store.
- **Cost.** An old store is served if that worker missed the later writes, the store returns within those 30 s (plus a
  pause of less than 30 s, or the detection of a partition), and every worker that saw them is down. A longer outage
  still needs the majority.
- **Test.** `store/test_cluster_restore.py`
