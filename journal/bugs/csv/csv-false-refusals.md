# Correct CSV files were refused as subtotals or stray quotes

- **Found by:** an independent tester (a model), on the fixes to reading input:
  `csv_first_quarter_refused_as_subtotals`, `csv_multiline_cell_refused`.
- **Symptom:** Months 1, 2, 3 with a null in month 3, and a two-line address, were refused.
- **Cause:** Each repetition of 1 + 2 = 3 counted as evidence. A cell's commas were counted without regard to its
  column.
- **Fix:** A sequence that every group repeats counts once. A cell spans rows only if each of its lines would complete
  one.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_table_files.py`.
