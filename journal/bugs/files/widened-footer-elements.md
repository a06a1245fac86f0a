# The widened footer changed nested columns and missed dates

- **Found by:** an independent tester (a model), on the fixes to reading input: `minor_false_refusals`,
  `duckdb_wide_dates`.
- **Symptom:** A nested uint32 with the name of a flat int16 was refused, and so were DuckDB's dates with both
  infinities.
- **Cause:** Schema elements were matched by name, and only for integers.
- **Fix:** They are matched by column index, and dates are widened too. The footer's parser now locates them, instead
  of regular expressions, so nested columns with 33-bit deltas are read too. Any chunk that fails to decode is tried as
  INT64, whatever the text of Arrow's error.
- **Cost:** Not measured.
- **Test:** `tests/blocks/decoding/test_invalid_values.py`.
