# A killed writer left a temporary file that blocked later nights

- **Found by:** an independent tester (a model): `killed_writer_leaves_blocking_file`.
- **Showed:** Every later `remove_files` was refused.
- **Cause:** An `output` in the dataset's directory was written through a temporary file beside it.
- **Fix:** It is written in `_deliveries/`, which no listing enters, and then renamed. `delivery create` uses the same function,
  and neither replaces a retained file or a plan any more.
- **Cost:** None.
- **Test:** `tests/producer/test_writer.py`, `tests/cli/test_delivery_create.py`.
