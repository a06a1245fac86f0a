# An earlier Delta snapshot depended on a worker's state directory

- **Found by** an independent tester (a model): `k8_lost_worker_state_ends_delta_snapshot`.
- **Showed:** After the log had expired and the state directory was deleted, a tagged snapshot was unreachable although its file was on the disk.
- **Cause:** Only the paths of a checkpoint's removals were read. They also have the file's partition values and its deletion vector.
- **Fix:** Those are read too. A checkpoint keeps a removal for `delta.deletedFileRetentionDuration`, which is the period for which `VACUUM` keeps the file.
  Earlier column names expire with the log, although the files stay live. So a worker reports its log's column mappings, each commit adds them to the dataset's record, and the leader sends them with each scan.
- **Still open:** Once that period has passed without a `VACUUM`, only the state directory has a file's earlier vectors, and the partition values of a removed file with a random prefix. A fix is possible, but was not built.
  The way of the mappings does not fit them: they grow with every deletion, and the record is written at each commit and sent with each scan. They would have to be in each block's entry, which workers do not report today.
- **Cost:** Two more columns of a checkpoint are read. A scan of a table with column mapping carries its compressed schemas, and each committed rename or drop keeps one more block for each file in the workers' inventories.
- **Test:** `tests/blocks/delta/test_delta_views.py`, with an expected failure for an expired vector, and `test_snapshot_with_earlier_column_names_outlasts_the_log_and_the_state`.
