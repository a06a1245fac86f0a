# An import omitted the latest published result

- **Found by:** an independent tester (a model): `import_omits_latest_published_result`.
- **Showed:** A model with `--keep 2` had two held nights when its store was restored. The recovery imported only those, and after their revert a night without claims was published as a first fit.
- **Cause:** The client cut a directory's nights to the last `keep_count`, whatever their status. The coordinator's rule always keeps the latest published one.
- **Fix:** For the script's directory, the client also sends the latest published night and all after it. The same rule for a run's directory failed another tester's
  `import_after_backfill_omits_latest_result`, since a backfill is the latest by its time. So the client sends all of those nights, and the next run expires them.
- **Cost:** The import of a run's directory reads every result, also with `--keep`.
- **Test:** `test_keep_count_never_omits_the_latest_published_night` in `tests/client/test_night_directories.py`.
