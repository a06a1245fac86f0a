# `block list` counted pieces twice

- **Found by:** an independent tester (a model), on the operator's tools: `block_list_counts_pieces_twice`.
- **Symptom:** A file of 20,000 rows and its pieces had 40,000.
- **Cause:** It added up files, not blocks.
- **Fix:** It counts the union of the row ranges of each block.
- **Cost:** None.
- **Test:** `tests/blocks/test_piece_partitions.py::test_block_list_counts_each_row_once`.
