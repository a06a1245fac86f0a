# A file of one column read 25.000 as 25

- **Found by:** an independent tester (a model): `csv_single_column_misreads_thousands`.
- **Showed:** The price was 0.207 instead of 0.398.
- **Cause:** The default delimiter counted as evidence of a decimal point.
- **Fix:** A delimiter counts only if the file has several columns, or the user states it.
- **Cost:** Such a file needs `--decimal`.
- **Test:** `tests/tabular/test_spreadsheet_files.py`.
