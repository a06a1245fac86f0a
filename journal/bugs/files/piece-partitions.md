# Pieces had other partition values than their directory

- **Found by:** an independent tester (a model), on the operator's tools:
  `split_in_linked_directory_writes_other_block`, `split_of_prefixed_delta_file_writes_other_block`,
  `renamed_partition_keeps_value_of_pieces`.
- **Symptom:** `block split` wrote pieces of a block that no snapshot has. A renamed directory changed the value of its
  files, but not of its pieces.
- **Cause:** The working directory had its links resolved, a Delta log further up was missed, and a piece's label was
  never compared with its path.
- **Fix:** Relative paths start from `PWD`, the root is the enclosing Delta table, and a contradicting piece is
  unreadable.
- **Cost:** A piece can no longer be kept under another value of its partition column.
- **Test:** `tests/blocks/test_piece_partitions.py`.
