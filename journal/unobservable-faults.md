# Faults that no node can observe

Four known issues of 0.5.0 were pairs of histories with the same evidence, each with an `xfail` test for one side. They are now
assumptions in the manual, and their tests assert the documented behaviour.

| Evidence | One history | The other | Choice |
|---|---|---|---|
| After a cold start, most workers connect, and none has seen a later revision | The store is current | An old image replaced it, and those workers were down during the later writes | Serve. Waiting for all workers would let one dead machine stop the cluster |
| On etcd, exactly half connect within 30 s, and one has just followed a leader | A rolling restart with one of two workers down | An old image of all etcd members, and that half was cut off from the later writes | Serve, because a rolling restart must not stop jobs. With SQLite, where one copied file is an old image, wait for `store confirm` |
| A worker's process ends three times within one exchange | The job exhausts its memory | Three unrelated kills | The worker rejects the job's tasks, and a replica takes over. Since 0.7.0, a job without one is [refused, and can be repeated](bugs/jobs/three-kills-fail-job.md) |
| A full store has used its reserve for 32 requests | | | Answer `store_full`, which is true |

An old store loses nothing silently under the manual's recommended use. Each delivery names its `previous`, so the next night is
refused as `out_of_order`, and the producer's files restore the lost commits (`tests/store/test_cluster_restore.py`).

Requiring a strict majority on etcd too was rejected: `test_restart_needs_only_one_worker_that_kept_running` has the same
evidence as the old image, and one of the two must fail.
