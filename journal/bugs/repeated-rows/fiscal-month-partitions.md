# An ordered partition column of digits was compared by code point

- **Found by:** an independent tester (a model), on upgrades: `fiscal_month_partition_compares_code_points`.
- **Symptom:** With the order `10 < 11 < 12 < 01 < 02`, `period >= '12'` selected 600 rows, not 1,800.
- **Cause:** All labels of digits were assumed to be sorted.
- **Fix:** Only periods that begin with a year from 1900 to 2099 are.
- **Cost:** No file has the order, so `<` on the ordered calendar months `01` to `12` also needs a declared one.
- **No fix:** pandas writes the same paths and bytes for the calendar order and for a fiscal one, which
  `test_ordered_partitions_of_calendar_and_fiscal_months_are_equal` shows.
- **Test:** `tests/blocks/metadata/test_writer_metadata.py::test_ordered_partition_column_has_no_stored_order`.
