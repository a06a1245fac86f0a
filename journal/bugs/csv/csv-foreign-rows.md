# Subtotals, repeated headers and placeholders were read as data

- **Found by:** an independent tester (a model), on public reports: `public/csv_subtotals_are_fitted`,
  `public/csv_repeated_header_is_scored`, `public/csv_boolean_placeholder_becomes_level`.
- **Symptom:** Every claim counted twice, a header got a price, or booleans became five labels.
- **Cause:** Only the last row, and only columns of numbers or dates, were checked.
- **Fix:** Each is refused by its row. Rows count as subtotals if most of those with a null or a label such as `Total`
  sum the group beside them.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_table_files.py`.
