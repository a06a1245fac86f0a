# Correct stored partition values were unreadable

- **Found by:** an independent tester (a model), on the fixes to reading input: `long_decimal_partition_is_unreadable`,
  `stored_boolean_partition_is_unreadable`.
- **Symptom:** Files below `x=99999999999999.9900` or `x=t` were refused.
- **Cause:** Long decimals were compared as text, and only `true` and `false` were known.
- **Fix:** Decimals compare by value. `t`, `y`, `yes` and their opposites are known, and an unknown spelling contradicts
  no boolean.
- **Cost:** Not measured.
- **Test:** `tests/blocks/metadata/test_writer_metadata.py`.
