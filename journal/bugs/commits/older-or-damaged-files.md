# Older and damaged files counted as corrections

- **Found by:** an independent tester (a model), on commits and input.
- **Scripts:** `old_plain_copy_under_other_paths_rolls_back`, `flipped_bit_is_committed_as_correction`.
- **Showed:** `--expect-rows` committed a restored export (16.1 standard errors) and a flipped bit (38.4).
- **Cause:** times were compared only at one path, and an equal time passed.
- **Fix:** new files that are older than dropped ones with as many rows in their directory are `older_versions`. Other
  bytes with the committed time and row count are `damaged_files`.
- **Cost:** a producer that gives all files one fixed time must list hashes.
- **Test:** `tests/coordinator/test_commit_evidence.py`.
