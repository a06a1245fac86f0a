# A lost state directory hid an interrupted correction

- **Found by:** a developer, while testing the arrival times.
- **Showed:** after a later `rsync -a` and the loss of the worker's state, an incremental list passed over the temporary
  file of a correction, or a backfill's list over the night before it.
- **Cause:** the committed file got its directory's time, and so passed for the finished copy. Both nights got that time.
- **Fix:** in that comparison, an unmodified committed file is no later than its holder's last commit. Files that
  get a directory's time keep their order.
- **Cost:** a temporary file from a repeated copy of committed bytes needs `--expect-rows` once, or its deletion.
- **Test:** `test_lost_state_does_not_hide_an_interrupted_correction`,
  `test_backfill_follows_the_earlier_night_without_state`.
