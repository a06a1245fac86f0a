# An Arrow column in a dictionary lost its time zone

- **Found by:** a reviewer (a model), on the fixes to reading input: `mixed_dictionary`.
- **Symptom:** `predict` gave a row the price of the previous month.
- **Cause:** pandas read the column through NumPy.
- **Fix:** Arrow and Polars columns of a dictionary are used as they are, as in a table.
- **Cost:** Not measured.
- **Test:** `tests/notebook/test_frame_types.py`.
