# Stray quotation marks dropped rows of a CSV file

- **Found by:** an independent tester (a model), on input files: `input/csv_stray_quotes_drop_rows`,
  `input/csv_space_before_quote_changes_label`.
- **Symptom:** Two cells that began with a quotation mark absorbed the 800 rows between them. After a space, a quoted
  label kept its marks.
- **Cause:** pyarrow accepts text after a closing mark, and takes a mark after a space for text.
- **Fix:** One pass over the quoted cells checks their ends, drops the spaces around them, and records that they were
  quoted. A cell that spans whole rows is refused.
- **Cost:** With all the new checks, 500,000 rows of 19 columns take 6 to 9 s to read, not 2 s.
- **Test:** `tests/tabular/test_table_files.py`: the cases on quotation marks.
