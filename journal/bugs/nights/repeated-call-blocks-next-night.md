# The repeated call of a delayed night blocked the next night

- **Found by:** an independent tester (a model): `repeated_call_blocks_corrected_night`.
- **Showed:** A night was delayed by a lost holder, and its call was repeated. The next night replaced the lost file, and waited for the whole delay timeout.
- **Cause:** A later run skips a delayed one, but the repetition waited for the first run and had no job, so it did not count as delayed.
- **Fix:** A run shares the delay of the run that it repeats.
- **Cost:** None.
- **Test:** `test_later_night_does_not_wait_for_the_repetition_of_a_delayed_one` in `tests/coordinator/runs/test_model_jobs.py`.
