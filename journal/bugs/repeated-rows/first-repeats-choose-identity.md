# The repeats of a first delivery chose the row identity

- **Found by:** an independent tester (a model): `k14_default_identity_none_misses_repeats`, `k56_equal_rows_refuse_later_night`.
- **Showed:** A doubled first export turned the check off for good. Rows that are equal by chance passed the first night, and
  refused the second.
- **Cause:** The first commit inferred an intent from a share of repeated rows.
- **Fix:** A dataset that requires deliveries has `all_columns` unless another identity is stated, so its first commit asks. The
  second script demands that this commit passes, and so [cannot run](../../stated-commits.md#equal-rows-in-a-first-commit).
- **Cost:** One `dataset create --row-identity none`, on the first night instead of a later one.
- **Test:** `tests/end_to_end/commits/test_row_identity.py`.
