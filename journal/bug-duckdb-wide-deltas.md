# DuckDB's version 2 files with full-range 32-bit integers are unreadable (open)

- **Found by:** an independent tester (a model), on clients: `duckdb_v2_file_is_refused`.
- **Symptom:** A column of checksums refuses the commit.
- **Cause:** DuckDB writes deltas of 33 bits for INT32, which Arrow rejects.
- **Fix:** None: it needs a decoder of DELTA_BINARY_PACKED pages in place of Arrow, for workers and for three commands.
  Write version 1, or cast the column to BIGINT.
- **Test:** `tests/storage/test_invalid_values.py::test_int32_with_deltas_of_33_bits_as_duckdb_writes_them`, expected to
  fail.
