# An unused Int128 column of Polars makes its file unreadable

- **Found by:** an independent tester (a model), on connectors: `unused_int128_refuses_file`.
- **Symptom:** The commit is refused: "Integers with more than 64 bits not implemented".
- **Cause:** Arrow rejects the whole Arrow schema in the footer.
- **Fix:** Workers retype the column in that schema as 16 bytes, which a commit ignores and a model cannot use.
  Ignoring that schema was rejected, because it alone has the other columns' time zones and categoricals.
- **Open:** `predict` and `partition` refuse the file, since they would copy the column as bytes. Nested Int128 is refused.
- **Cost:** Such a footer is parsed twice; not measured.
- **Test:** The tests on Int128 in `tests/blocks/decoding/test_invalid_values.py`.
