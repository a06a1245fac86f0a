# The repair steps overwrote an uncommitted correction

- **Found by.** An independent tester (a model), on the operator's daily tools.
- **Scripts.** `restore_overwrites_newer_correction`.
- **Symptom.** No worker had the correction afterwards, and the old rows were fitted.
- **Cause.** `dataset missing` protected only committed blocks.
- **Fix.** A path with a file that may be a delivery is reported as blocked, with exit code 1.
- **Cost.** The operator must commit or move that file.
- **Test.** `placement/test_missing_files.py`
