# An erasure listed a live Delta file

- **Found by** an independent tester (a model): `erasure_lists_live_delta_file`.
- **Showed:** After a deletion vector, `--erase` listed the live file. Its deletion made the latest snapshot unreadable.
- **Cause:** The file's earlier view is an erased block, and the list had that view's path without a look at the file's other blocks.
- **Fix:** A path is in `remaining_files` only if none of its blocks is needed. Otherwise it is in `kept_files`, since its bytes still have the rows.
- **Cost:** Such an erasure is finished only after the table has rewritten the file.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`.
