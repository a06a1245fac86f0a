# An older export in a sibling directory rolled back

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `old_copy_in_other_directory_rolls_back`, `old_top_level_directory_rolls_back`.
- **Showed:** an old disk's `m2/run-1/` replaced `m2/run-2/` (20 SE).
- **Cause:** times were compared only within one directory.
- **Fix:** they are compared below every common directory. In the dataset's own, top-level directories that both lose and gain files do not count, so a backfill beside a rewrite commits.
- **Cost:** an older backfill that displaces as many rows there needs `--remove`.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_older_export_in_a_sibling_directory_needs_a_confirmation`; `tests/end_to_end/test_commit_rules.py`.
