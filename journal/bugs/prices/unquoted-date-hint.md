# An unquoted date had no remedy

- **Found by:** an independent tester (a model): `model_file_unquoted_date`.
- **Showed:** `start >= 2030-07-01` was only "not valid".
- **Cause:** Python rejects the leading zero before any type is checked.
- **Fix:** The syntax error has a hint for it.
- **Cost:** None.
- **Test:** `tests/tabular/test_spreadsheet_files.py`.
