# Ordinary graph files were refused

- **Found by:** an independent tester (a model): `graph_semicolon_with_comma`, `graph_parquet_index`.
- **Showed:** A label with a comma in a file of semicolons, or the stored index of pandas, was refused as a third label.
- **Cause:** The delimiter was counted in one line, `sep=` was ignored, and the index counted as a column.
- **Fix:** The reader takes the declared delimiter, or else the first under which every line is a pair, and drops an unnamed index.
- **Cost:** A file may be split up to four times.
- **Test:** `tests/tabular/test_spreadsheet_files.py`.
