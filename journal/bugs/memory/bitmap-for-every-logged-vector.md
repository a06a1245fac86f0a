# A worker kept a bitmap for every deletion vector of a log

- **Found by:** a developer (a model), while fixing [their buffers](deletion-vectors-kept-their-buffers.md).
- **Showed:** A file with 20 versions had 20 bitmaps in the scanner's record. A table with hourly deletes has hundreds for each file, and no budget covered them.
- **Cause:** Each vector of the log is a block of its own, so that earlier snapshots stay readable, and a block carried its bitmap.
- **Fix:** Only a file's latest eight vectors keep theirs. An older block has its vector's location and a digest of the bits. A read loads the vector and checks that digest, so a lost or changed one makes the block unavailable.
  A vector that becomes live again gets its bitmap back. Inline vectors keep theirs, since the log already holds their content.
- **Rejected:** Bitmaps in the state directory, which need their own eviction and quota. Differences between successive vectors, whose sharing a saved record and a child process would lose.
- **Cost:** A snapshot that is over eight versions of a file old cannot be read once the log or `VACUUM` has given up its vector. Before, up to four such blocks of any age were remembered.
  `FileView.vector` is a new field of the scanner's saved records. Each version still has a small record.
- **Test:** in `tests/blocks/delta/test_delta_views.py`, `test_bitmaps_of_superseded_vectors_do_not_accumulate` and the two tests of a block without a bitmap.
