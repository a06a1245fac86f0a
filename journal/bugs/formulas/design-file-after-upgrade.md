# An unchanged design file counted as changed after the upgrade

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `upgrade_with_design_file_refuses_nights`.
- **Symptom.** Each night ran `fit`, which refused the periods that refits had added.
- **Cause.** Earlier records have the file's name, and the script compared them with its content.
- **Fix.** A record with the name counts if the file's ctime is not later than the record.
- **Cost.** A file that was copied again since the last night still causes one `fit`.
- **Test.** `end_to_end/nights/test_nightly_script.py`
