# An output directory with `=` hung the night

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `equals_in_output_directory_hangs_night`.
- **Symptom.** The script waited for standard input.
- **Cause.** awk took the path for an assignment.
- **Fix.** The file is redirected.
- **Cost.** Not measured.
- **Test.** `end_to_end/nights/test_nightly_script.py`
