# Drains and erasures omitted files that no scan lists as blocks

- **Found by** an independent tester (a model): `drain_ignores_unreadable_files`, `writer_staging_is_unlisted`, `erasure_omits_delta_change_data` and
  `drain_ignores_output_of_renamed_worker`.
- **Showed:** A drain passed an open Parquet file, a killed writer's staged files, four kinds of undeclared directory, and a renamed worker's output. An erasure
  omitted staged files, truncated temporary files and `_change_data`.
- **Cause:** The drain dropped problems of content and those of the root. Scans skip `_deliveries` and `_change_data`. A worker listed no output of a directory
  with another owner.
- **Fix:** `worker.unscanned_files` reports those directories, and the drain and the erasure count them and every problem. A problem of the root counts unless
  the worker's committed blocks are missing too, as on a failed disk. Manifests are listed whatever the owner file says.
- **Cost:** A drain is refused for any visible directory with files in the data directory, except `lost+found`. `_change_data` stays listed until the table's
  `VACUUM` has emptied it.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py` and `tests/worker/test_output_directory.py`.
