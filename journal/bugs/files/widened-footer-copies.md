# Each narrow integer column kept a copy of the footer

- **Found by:** an independent tester (a model), on the fixes to reading input: `narrow_integer_footers`.
- **Symptom:** An 11 MiB file of 120 int16 columns took a worker to 1,470 MiB.
- **Cause:** The range check widened the footer once for each column.
- **Fix:** One footer widens all 8- and 16-bit columns, and a decoder's cursors share it. A column with 33-bit deltas
  still has its own.
- **Cost:** Not measured.
- **Test:** `tests/blocks/decoding/test_invalid_values.py`.
