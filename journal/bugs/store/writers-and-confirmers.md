# Workers that had missed a write confirmed an old store

- **Found by:** an independent tester (a model): `worker_without_revision_confirms_old_store`, `replaced_workers_need_no_majority`.
- **Showed:** After a cold start on an old image, confirmed commits, models and results were gone without an error.
- **Cause:** A write needed no worker, so any set could have missed it. Half sufficed on etcd. A worker without a saved revision counted, and workers that had got their files by a plan did not.
- **Fix:** [A quorum of workers acknowledges each write](../../write-quorum.md), and a cold start needs one of every such set. A worker that cannot save a revision deletes its older one.
- **Cost:** Availability and latency, both in that entry.
- **Test:** `tests/store/test_cluster_restore.py`, `tests/coordinator/leadership/test_quorums.py`.
