# An older export in a sibling directory rolled back

- **Found by:** an independent tester (a model), on histories.
- **Scripts:** `old_copy_in_other_directory_rolls_back`.
- **Showed:** an old disk's `m2/run-1/` replaced `m2/run-2/` (20 SE).
- **Cause:** times were compared only within one directory.
- **Fix:** they are compared below every common directory except the dataset's own, where a backfill looks the same.
- **Cost:** an older backfill that displaces as many rows there needs `--remove`.
- **Test:** `tests/coordinator/test_commit_evidence.py`: `test_older_export_in_a_sibling_directory_needs_a_confirmation`.
