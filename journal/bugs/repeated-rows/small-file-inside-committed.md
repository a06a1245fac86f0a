# A small new file repeated committed keys

- **Found by:** an independent tester (a model), on commits.
- **Scripts:** `small_file_inside_committed_one`, `padded_keys_are_refused`.
- **Showed:** 6 repeated claims of 4 million rows committed. Conversely, the distinct keys `42` and `042` were refused
  as repeats.
- **Cause:** committed files were never searched, and an inferred type merged two texts.
- **Fix:** with a key, the lowest hashes of a new file without a decisive sample are searched in all committed files.
  Without a key, the dataset's rows must be distinct, and all of the file's 3 or 4 lowest hashes must be found.
  If keys repeat only within files, an inferred type falls back to text, so the refusal names the type.
- **Cost:** such a commit reads the key columns of the whole dataset. Without a key, it reads all columns of the
  file's partitions. Adding 6 rows to 20 million of 10 columns took 0.3 s on 4 cores, against 0.05 s for 5,000 rows.
- **Test:** `tests/end_to_end/commits/test_repeated_rows.py`.
