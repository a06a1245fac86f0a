# DuckDB's version 2 files with full-range 32-bit integers are unreadable

- **Found by:** an independent tester (a model), on clients: `duckdb_v2_file_is_refused`.
- **Symptom:** A column of checksums refuses the commit.
- **Cause:** DuckDB writes deltas of 33 bits for INT32, which Arrow rejects.
- **Fix:** After that error, `blocks/metadata/checked_reader.py` reads each affected chunk through a footer that states INT64,
  and casts it back with a range check.
- **Tried:** Changing only the types. Arrow then fails on the chunk's 4-byte statistics, which it ignores under an
  unknown logical type.
- **Cost:** Such a file's 32-bit columns are decoded twice; not measured.
- **Test:** `tests/blocks/decoding/test_invalid_values.py::test_int32_with_deltas_of_33_bits_as_duckdb_writes_them`.
