# `cluster up` started an open etcd, or gave no remedy for a damaged one

- **Found by.** An independent tester (a model), on the operator's tools and on access.
- **Scripts.** `old_local_cluster_keeps_open_etcd`, `cluster_up_fails_on_old_etcd_disk`,
  `cluster_up_offers_impossible_restore`.
- **Symptom.** Any user could read a store of 0.1.0. Two errors left the operator without a working step.
- **Cause.** The layout of 0.1.0 defaulted to HTTP, and the messages omitted steps.
- **Fix.** That layout is refused, with the steps to move its store. Both messages name the directories and every step.
- **Cost.** A three-coordinator local cluster that 0.1.0 created needs a backup and a restore.
- **Test.** `end_to_end/operations/test_local_cluster.py` follows the printed steps.
