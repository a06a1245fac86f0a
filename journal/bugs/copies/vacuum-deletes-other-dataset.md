# `block vacuum` deleted another dataset's file

- **Found by** an independent tester (a model): `k5_block_vacuum_deletes_other_datasets_file` and `block_vacuum_names_dataset_after_link_target`.
- **Showed:** A tagged snapshot of a linked dataset became unreachable.
- **Cause:** It asked about one dataset, and took that name from the link's target.
- **Fix:** A block is expired only if no unexpired snapshot of any dataset has it. The default name is that of the directory as it was typed.
- **Cost:** Two datasets with separate copies of a file keep both until both have expired it. The leader keeps 16 bytes for each needed block of every dataset,
  and the question waits for any dataset's running commit.
- **Test:** `tests/end_to_end/operations/test_needed_copies.py`.
