# A shared dataset knew only the workers of its commits

- **Found by** an independent tester (a model): `erasure_omits_later_shared_holder` and `lost_worker_blocks_shared_overwrite`.
- **Showed:** An erasure omitted a worker that had copies between two commits. An output with a lost worker could never be overwritten.
- **Cause:** Only commits recorded holders, and `dataset retire` refused every shared dataset.
- **Fix:** The distributor saves a worker in `other_holders` before its first files. A worker with files of an output can be retired from a shared dataset, and
  then gets none of its files.
- **Cost:** One write when new workers join. `former_workers` has every absent worker that ever had a file of the dataset, even another one than the erased.
- **Test:** `tests/shared/test_plain_files.py`.
