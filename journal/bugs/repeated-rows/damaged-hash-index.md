# A damaged hash index let a repeated file commit

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `damaged_hash_index_accepts_repeated_file`.
- **Symptom.** After the leader's mapped file read as zeros, a copy of 5,000,000 committed rows was accepted.
- **Cause.** Released pages were read from the disk again without a check.
- **Fix.** Each mapping has a checksum in memory, which is verified after a comparison, a merge and a save. A corrupt
  index is discarded, and the commit compares again with a new one.
- **Cost.** Each commit with new files reads the whole index: 0.04 s for 1.2 GB in the page cache, and a read from the
  disk otherwise.
- **Test.** `coordinator/commits/test_hash_index_cache.py`
