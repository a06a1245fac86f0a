# A block that a worker held was dropped because of a name

- **Found by:** an independent tester (a model), on commits.
- **Scripts:** `split_block_is_dropped`, `local_file_list_drops_split_block`,
  `local_incremental_drops_other_workers_block`, `rotation_drops_renamed_file`, `former_path_skips_unlisted_check`,
  `overwritten_spare_copy_drops_original`, `one_local_file_replaces_several_blocks`, `reinstate_accepts_emptied_file`.
- **Showed:** half of the rows left the snapshot, with exit code 0: up to 15.3 standard errors.
- **Cause:** new content at a former path, at a spare copy's path or at another worker's path counted as a
  replacement. `--reinstate` also waived the check for fewer rows.
- **Fix:** a successor must be at the block's committed location, and replaces one block at most. `--reinstate` covers
  only tombstones and older versions.
- **Tried:** pieces at first still left when their committed path had new bytes. The generator of
  `test_delivery_histories.py` and a second tester (`rehomed_pieces_are_replaced_by_former_holder`) showed that this
  loses a block that was moved and split, so they now need `--remove`. That tester also found that any listed hash
  confirmed every file at its path (`local_hash_confirms_other_workers_file`); it now confirms only its own.
- **Cost:** an incremental list must name a rotated file. Speed: not measured.
- **Test:** `tests/coordinator/test_commit_evidence.py`.
