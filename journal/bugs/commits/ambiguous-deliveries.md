# Deliveries that leave the same files (open)

- **Found by:** an independent tester (a model), on commits.
- **Scripts:** `half_correction_passes_expect_rows`, `small_policy_months_are_refused`,
  `equal_bytes_ignore_allow_repeats`.
- **Showed:** half of a correction committed (7.9 standard errors), and correct small files were refused.
- **Cause:** the first two have two histories each. A producer corrects one file and has finished, or corrects two and
  has delivered one. It delivers a month with the rows of the last, or repeats the last under a new name. Disks, store
  and request are equal, and only one history may commit. In the third, a block's id is the hash of its bytes, so
  equal files are one block.
- **Fix:** none is possible for the first two: hashes and `--allow-repeats` state which history is meant. The third
  is open. Other Parquet metadata makes such a file a block of its own.
- **Failed:** a prototype gave the allowed file an id from its bytes and its path. The plain case then committed and fitted
  both files, but three others failed on a real cluster. With worker-local paths, a replica under another allowed path
  counted again (2,120 rows for 2,080). A rename made the committed block unreachable. The hash of the file's bytes in
  `--files` no longer matched. A wrong count is worse than a refusal, so it was discarded. A count of copies for each
  block would avoid these, but changes snapshots, assignments, stored sums and manifests; it was not tried.
- **Cost:** none.
- **Test:** three tests marked `xfail`, in `tests/coordinator/test_commit_evidence.py` and
  `tests/end_to_end/commits/test_repeated_rows.py`.
