# A fit passed over an uncommitted file of a returning worker

- **Found by:** an independent tester (a model), on requests under faults.
- **Script:** `changed_mode_hides_uncommitted_file`, also with `--copy`.
- **Showed:** the fit completed with 20,000 of 40,000 rows.
- **Cause:** only the status change time dated a file, and `chmod` or a resumed copy moved it beyond the submission.
- **Fix:** a new or unreadable file follows the submission only if its modification time and its directory's last change
  do too, and if the leader's last scan before the submission had no such file at its path.
- **Limit:** a copy that no scan saw, and that resumes in place, is missed if its directory also gains an entry.
- **Cost:** `rsync -a` of an older file to a stopped worker refuses a waiting fit. Pass `--snapshot`. Speed: not measured.
- **Test:** `tests/coordinator/test_core.py` and `tests/end_to_end/test_commit_rules.py`.
