# A fit passed over an uncommitted file of a returning worker

- **Found by:** an independent tester (a model), on requests under faults.
- **Script:** `changed_mode_hides_uncommitted_file`, also with `--copy`.
- **Showed:** the fit completed with 20,000 of 40,000 rows.
- **Cause:** only the status change time dated a file, and `chmod` or a resumed copy moved it beyond the submission.
- **Fix:** a new or unreadable file follows the submission only if its modification time and its birth time
  do too, and if the leader's last scan before the submission had no such file at its path.
- **Limit:** where `statx` has no birth time, the directory's last change bounds it, and a new entry there hides a resumed copy.
  A file that is first written after the submission, before a marker, then has the same times, so no rule separates the two. Refusing both
  was not tried. The xfail is `test_resumed_copy_without_a_birth_time_precedes_a_marker`.
- **Cost:** `rsync -a` of an older file to a stopped worker refuses a waiting fit. Pass `--snapshot`. Speed: not measured.
- **Test:** `tests/coordinator/core/test_machine.py` and `tests/end_to_end/test_commit_rules.py`.

A check without any cutoff was rejected from reading: a job has only the identities that were committed when it opened, so a
returning worker would refuse it for the files of a later commit.

`later_delivery_refuses_delayed_fit` is that cost, and stays open. A file that `rsync -a` or an overwrite in place delivers
after the submission has the modification and status change times of an earlier one after `chmod` or a resumed copy.
The xfail is `test_overwrite_after_submission_does_not_refuse_a_fit`.

`staged_file_refuses_delayed_fit` is open too: a rename keeps the birth time of a file that was created outside the dataset before
the submission. The xfail is `test_file_that_is_moved_in_after_submission_does_not_refuse_a_fit`.
