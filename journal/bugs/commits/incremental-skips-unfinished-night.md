# An incremental list skipped a night that left no new readable file

- **Found by:** an independent tester (a model), on the commit rules.
- **Scripts:** `incremental_skips_interrupted_copy`, `incremental_skips_local_truncated_file`,
  `foreign_file_refuses_incremental_list`.
- **Showed:** 40,000 of 60,000 rows committed (17 SE). A removed file that was delivered again was left out too.
  Conversely, `README.txt` refused every list.
- **Cause:** `skipped_files.py` ignored temporary files and tombstones, compared unreadable paths without their workers,
  and took every unreadable file for data.
- **Fix:** each of these is `skipped_files` unless it arrived after the listed files. Workers report an upper bound of
  each temporary file's creation time. Such a file is exempt if its final file has arrived, or if its worker has a later
  committed file. A list does not advance `change_times` past a redelivered file. Sidecar files are known by name.
- **Tried:** two rules were rejected on paper. Exempting all that the last commit has seen skips a night of a backlog.
  Exempting all that is not Parquet skips a night that left an empty file or a CSV file.
- **Cost:** a restored disk with removed files needs one `--expect-rows`. An abandoned temporary file must be deleted if
  its worker has no later committed file; the generator showed this for one that outlives its month. Speed: not measured.
- **Test:** `tests/end_to_end/test_commit_rules.py`, `tests/coordinator/test_commit_evidence.py`, and the random backlogs of
  `tests/coordinator/test_backlog_histories.py`.
