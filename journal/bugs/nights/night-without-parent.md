# A night committed onto whichever snapshot was the latest

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `incremental_night_after_failed_night`, `incremental_night_after_restore`,
  `night_retry_rolls_back_later_night`.
- **Symptom.** Published nights lacked an earlier night's rows or had a later one's, and a retry removed a later night's
  file.
- **Cause.** `nightly.sh` passed no `--parent`.
- **Fix.** An incremental list, a night after a later one and a retry that removes files all commit onto the preceding
  night's snapshot.
- **Cost.** After a manual commit, such a night needs `--parent`.
- **Test.** `end_to_end/nights/test_nightly_script.py`
- **Its remedy was incomplete** (`incremental_remedy_is_refused`). A retry with `--remove` or `--reinstate` may be delayed
  whatever it states, so the refusal now also asks for `--parent`.
