# A list of files was refused after a Delta `RESTORE`

- **Found by:** An independent tester (a model), as a lead.
- **Scripts:** None.
- **Symptom:** After a `RESTORE`, or a delete of the last append, a correct `--files` list got `unlisted_files`.
- **Cause:** Any list that recreated an earlier snapshot counted as a delayed request.
- **Fix:** A later version of a holder's table confirms the removal of a file that is live nowhere.
- **Cost:** Not measured.
- **Test:** `test_list_recreates_an_earlier_snapshot_only_from_a_later_version`.
