# A drain passed a worker whose files were unknown

- **Found by** an independent tester (a model): `drain_of_silent_worker_ignores_tagged_snapshot`.
- **Showed:** A paused worker had the last copy of a tagged snapshot's file, and was drained and retired. An unmounted disk did the same.
- **Cause:** For unknown files, the check covered only the latest snapshot.
- **Fix:** It covers every unexpired snapshot, and the uncommitted files of the worker's last scan.
- **Cost:** If the producer does not retain its files, a dead worker is retired only after `dataset vacuum` or with `--allow-loss`. The check reads the changes
  of all unexpired snapshots.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`.
