# Claim notes were packed, and stayed in memory

- **Found by:** an independent tester (a model).
- **Showed:** A column of notes that no model read, with 600 characters in 1.5% of 96 million rows, took 4,344 MiB in a commit and a fit.
- **Cause:** Every mostly null column was packed. A sparse chunk was limited by its rows. All text was in the buffer's footer, which is copied, read whole and never evicted, and
  its Python strings were not charged.
- **Fix:** Mostly null text whose values rarely repeat is packed only for a model that reads it. A sparse chunk ends at 64 MiB, and a segment at 2²⁶ characters of labels. An array of text is stored
  like any other, so it can be evicted, and the cache is charged for its strings.
- **Cost:** The first model that reads such a column reads the files, and the worker packs the rows again.
- **Test:** `tests/memory/test_segment_builds.py`, the first four tests.
