# `>` refused a declared number whose files have ordered text

- **Found by:** an independent tester (a model), on the fixes to reading input: `declared_number_order`.
- **Symptom:** The refit after the second delivery failed with "do not ascend".
- **Cause:** The check of a frame's ordered numbers sorted the files' text labels.
- **Fix:** It skips text that is converted to another type, which compares by value.
- **Cost:** Not measured.
- **Test:** `tests/compatibility/test_legacy_schemas.py`.
