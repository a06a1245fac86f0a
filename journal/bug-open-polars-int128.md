# An unused Int128 column of Polars makes its file unreadable

- **Found by:** an independent tester (a model), on connectors: `unused_int128_refuses_file`.
- **Symptom:** The commit is refused: "Integers with more than 64 bits not implemented".
- **Cause:** Arrow rejects the whole Arrow schema in the footer.
- **Open:** Ignoring that schema was rejected, because it alone has the other columns' time zones and categoricals.
- **Test:** `tests/storage/test_invalid_values.py::test_unused_int128_column_is_ignored`.
