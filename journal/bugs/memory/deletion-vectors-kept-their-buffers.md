# Each deletion vector of a log kept a buffer of its uncompressed size

- **Found by:** an independent tester (a model).
- **Showed:** A Delta table of 30 million rows with 720 versions of deletion vectors left 2,955 MiB in the worker's main process.
- **Cause:** The result of `zstandard.compress` keeps its whole output buffer: 125 KB for a million rows, whatever its length.
- **Fix:** `delete_rows` keeps a copy. The memory still grew with the compressed size of the log's vectors, which is [another bug](bitmap-for-every-logged-vector.md).
- **Cost:** None.
- **Test:** `tests/memory/test_block_batches.py::test_view_keeps_only_the_compressed_size_of_its_deleted_rows`.
