# A build for hundreds of numeric predictors ignored its limit

- **Found by:** a search (by a model) for the mistake of [the rare flags](rare-flags-were-not-counted.md) elsewhere.
- **Showed:** A process that packed 134,000 rows with 500 `float64` predictors, with a limit of 384 MiB, peaked at 4,137 MiB. That was a call of the builder, and no cluster.
- **Cause:** Each word of a record has a plane, which took a whole huge page, and a row in several tiles of a fixed length. The sample for the roles was limited by its rows.
- **Fix:** Only the first 48 planes have huge pages. The sample ends at 64 MiB. A record of over 384 words fails the build before its tiles are allocated, and jobs read the files.
- **Cost:** Models with over about 190 continuous `float64` predictors get no segments.
- **Test:** `tests/memory/test_segment_builds.py::test_rows_that_exceed_the_smallest_tables_are_refused_after_a_small_sample`. No test covers the huge pages.
