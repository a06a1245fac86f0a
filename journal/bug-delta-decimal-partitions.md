# Long decimal partition values of a Delta table merged

- **Found by:** An independent tester (a model), on outside formats, as a lead.
- **Scripts:** None.
- **Symptom:** 0.100000000000000001 and 0.100000000000000002 became one value.
- **Cause:** The values were formatted through `float`.
- **Fix:** A table with a value that a `float64` does not preserve is refused by name. Exact text would change the
  identities of committed blocks, and the column is still a number.
- **Cost:** Such a table must be partitioned by text.
- **Test:** `tests/storage/test_delta_logs.py`.
