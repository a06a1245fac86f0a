# Invalid text in one column took its file offline

- **Found by:** An independent tester (a model), on stress and access. Scripts: `describe_takes_committed_file_offline`.
- **Showed:** After one `describe`, a fit that does not read the column was refused.
- **Cause:** The check of dictionary indices also validated the labels, and its error counted as damage to the file.
- **Fix:** Indices are checked alone. Text that is not UTF-8 makes an unsupported column, as binary data does.
- **Cost:** Not measured.
- **Test:** `tests/end_to_end/columns/test_odd_values.py`.
