# `--remove` drops a rewritten part with unchanged bytes (open)

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `remove_drops_rewritten_equal_part`.
- **Showed:** a correct rewrite was refused as `unexpected_row_count`.
- **Cause:** the part is a renamed block, and `--remove` matches its committed path.
- **Fix:** none. An expired month that was moved to an archive directory, before its equally large successor arrived, leaves the same files and request; keeping it would commit the wrong window. The refusal now names the file and the remedy: omit `--remove`.
- **Cost:** a second command.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_refusal_names_the_renamed_files_that_remove_matches`, and the xfail `test_remove_keeps_a_rewritten_part_with_unchanged_bytes`.
