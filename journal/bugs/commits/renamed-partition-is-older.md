# A renamed partition was refused as an older version

- **Found by:** an independent tester (a model), on the fixes to the commit rules.
- **Script:** `renamed_partition_is_older_version`.
- **Showed:** `older_versions` after `mv region=nrth region=north`, despite the right `--expect-rows`.
- **Cause:** the files get new ids, and each was compared with the latest time of all dropped files.
- **Fix:** a file with the modification time and row count of a dropped one is not older.
- **Cost:** not measured.
- **Test:** `test_renamed_partition_is_no_older_version`.
