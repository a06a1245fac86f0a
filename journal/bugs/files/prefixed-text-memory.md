# Text with shared prefixes exhausted a worker's memory

- **Found by:** An independent tester (a model), on stress and access. Scripts:
  `prefix_encoded_text_exhausts_worker_memory`.
- **Showed:** The commit of a 3.4 MB file took over 1.25 GiB.
- **Cause:** Segments were sized by the footer's bytes, which omit the shared prefixes of DELTA_BYTE_ARRAY.
- **Fix:** A scan measures such columns in small batches, and Arrow decodes about one segment at once.
- **Cost:** The first scan of a file decodes those columns; not timed.
- **Test:** `tests/worker/test_memory_limits.py`.
