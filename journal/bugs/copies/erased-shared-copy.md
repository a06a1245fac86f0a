# An erased object stayed in a worker's copies

- **Found by** an independent tester (a model): `erased_file_stays_in_shared_copies`.
- **Showed:** After a job on an earlier snapshot, the worker kept the whole erased file until the next commit.
- **Cause:** Only a commit released the snapshots of earlier jobs, and the erasure skipped shared datasets.
- **Fix:** An erasure releases the expired snapshots and the last listing, and names the workers that still report a copy.
- **Cost:** The next commit loads any uncommitted objects again.
- **Test:** `tests/shared/test_plain_files.py`.
