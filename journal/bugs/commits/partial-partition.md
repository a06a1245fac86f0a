# A failed `partition` left part of a dataset

- **Found by:** an independent tester (a model), on the operator's tools: `failed_partition_leaves_partial_dataset`.
- **Symptom:** With one worker on another disk, two of three shares were published and then committed.
- **Cause:** Shares were renamed one at a time, without a rollback.
- **Fix:** Each share first moves to a hidden name on its worker's disk. Any failure undoes the renames.
- **Cost:** Not measured.
- **Test:** `tests/synthetic/test_partition.py::test_failure_at_one_worker_publishes_no_share`.
