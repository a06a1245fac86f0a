# Small files were merged into batches by their rows alone

- **Found by:** an independent tester (a model).
- **Showed:** A commit of 16 files with 20,000 rows and 2,000 columns took 5,239 MiB. The same rows in 8 files took 710 MiB.
- **Cause:** `iterate_merged_batches` joined small files up to 262,144 rows, however wide they were. Well compressed long text had the same effect.
- **Fix:** A merged batch has the limit of a large file's batch, `MAXIMUM_SEGMENT_BYTES`. A file counts 8 bytes for each value, or the uncompressed size of its pages if that is larger.
  That size is a new last field of `BlockFile`. The scan records of 0.6.0 stay valid, since they remember removed Delta files, and their files count only by their values.
- **Cost:** Small files with over 128 columns are read in smaller batches.
- **Test:** `tests/memory/test_block_batches.py::test_small_files_are_merged_up_to_a_size_in_bytes`.
