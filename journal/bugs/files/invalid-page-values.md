# Two kinds of damaged page were read

- **Found by:** an independent tester (a model), on input files: `input/int8_out_of_range_is_read`,
  `input/dictionary_index_beyond_page_is_read`.
- **Symptom:** A flipped bit gave an int8 the value 4096, or 1,000 rows the label of another page.
- **Cause:** Narrow integers had no range check. Arrow's dictionary reader appends PLAIN text to the dictionary, so an
  invalid index became valid.
- **Fix:** The compiled decoder checks the range. Text chunks with both kinds of page go to Arrow's dense reader, which
  checks indices. Narrow integers use the compiled decoder with Gzip, Brotli and raw LZ4 too.
  Wherever Arrow decodes them, `blocks/metadata/checked_reader.py` gives it a footer in which they are plain 32-bit integers,
  and checks their range in the cast back.
- **Cost:** That path parses the footer once more; not measured.
- **Test:** `tests/blocks/decoding/test_invalid_values.py`. Hadoop's LZ4 takes the same path, but has no test: pyarrow cannot
  write it.
