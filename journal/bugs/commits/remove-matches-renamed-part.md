# `--remove` drops a rewritten part with unchanged bytes

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `remove_drops_rewritten_equal_part`.
- **Showed:** a correct rewrite was refused as `unexpected_row_count`.
- **Cause:** the part is a renamed block, and `--remove` matches its committed path.
- **Fix:** the block stays if it was written again, `--remove` matches none of its present paths, and its path differs from an added block's only in one number of its name. An expired month that is archived, before its equally large successor has arrived, must still leave.
- **Cost:** parts with unrelated names are still refused, with the remedy to omit `--remove`.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_remove_keeps_a_rewritten_part_with_unchanged_bytes`, `test_remove_keeps_no_archived_part`.
