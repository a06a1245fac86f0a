# An import omitted the latest published result

- **Found by:** an independent tester (a model): `import_omits_latest_published_result`.
- **Showed:** A model with `--keep 2` had two held nights when its store was restored. The recovery imported only those, and after their revert a night without claims was published as a first fit.
- **Cause:** The client cut a directory's nights to the last `keep_count`, whatever their status. The coordinator's rule always keeps the latest published one.
- **Fix:** The client also sends the latest published night and all after it, for both layouts of a directory.
- **Cost:** None.
- **Test:** `test_keep_count_never_omits_the_latest_published_night` in `tests/client/test_night_directories.py`.
