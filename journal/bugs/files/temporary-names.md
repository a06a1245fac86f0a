# Temporary names were matched too narrowly and too widely

- **Found by:** An independent tester (a model), on commits.
- **Scripts:** `commits/partial_directory_is_committed`, `commits/partition_value_ending_in_tmp_is_refused`,
  `commits/hidden_checksum_file_is_refused`.
- **Symptom:** Half a delivery in `february.part/` was committed. A live file in `source=legacy.tmp/`, and
  `.manifest.sha256`, refused every commit.
- **Cause:** Directories had a shorter list of suffixes than files, with no exemptions. Any suffix of six characters
  passed for rsync's.
- **Fix:** One list applies to every component. Live Delta files, directories with a committed file, and checksum
  suffixes are exempt.
- **Cost:** None known.
- **Test:** `tests/coordinator/test_scanned_commits.py`.
