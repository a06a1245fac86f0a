# The globs of an erasure matched block ids

- **Found by** an independent tester (a model): `erase_glob_matches_block_ids`.
- **Showed:** `--erase '*2024*'` expired an unrelated tagged snapshot, whose file had those digits in its id.
- **Cause:** Each glob was applied to the path and to the id.
- **Fix:** A glob matches paths and `WORKER:PATH` locations. An id must be given whole.
- **Cost:** A glob over ids, such as `3fa9*`, is refused because it matches no file.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`.
