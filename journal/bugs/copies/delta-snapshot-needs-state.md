# An earlier Delta snapshot depended on a worker's state directory

- **Found by** an independent tester (a model): `k8_lost_worker_state_ends_delta_snapshot`.
- **Showed:** After the log had expired and the state directory was deleted, a tagged snapshot was unreachable although its file was on the disk.
- **Cause:** Only the paths of a checkpoint's removals were read. They also have the file's partition values and its deletion vector.
- **Fix:** Those are read too. A checkpoint keeps a removal for `delta.deletedFileRetentionDuration`, which is the period for which `VACUUM` keeps the file.
  **Still open:** the state directory alone has earlier column names once the log has expired, and the values and vectors of a file that has outlived that
  period without a `VACUUM`. A full fix would save each such block's values, vector and mapping in the store, and send them to the workers. It was not
  attempted.
- **Cost:** Two more columns of a checkpoint are read.
- **Test:** `tests/blocks/delta/test_delta_views.py`, with an expected failure for the column names.
