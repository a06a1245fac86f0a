# `partition`, `block split` and `predict` changed the meaning of columns

- **Found by:** an independent tester (a model), on input files and clients: `input/partition_turns_factor_into_slope`,
  `input/split_turns_factor_into_slope`, `input/predict_turns_factor_into_slope`,
  `input/partition_drops_category_order`, `input/partition_invents_category_order`,
  `input/predict_output_of_piece_is_unreadable`, `clients/predict_exits_1_on_damaged_parquet`.
- **Symptom:** In their output a factor was a slope, an order was lost or invented, or a piece's label made the file
  unreadable. `predict` exited with 1 on a damaged page.
- **Cause:** Each wrote the schema that Arrow's reader returns, and kept all of the footer's metadata or none.
- **Fix:** All three read through `TableRestorer`. It marks categoricals in their fields, drops an order that no
  dictionary page stores, and drops the keys that describe only the source.
- **Tried:** Arrow's `read_dictionary` for every categorical clears the flag `ordered`, so it is used only without an
  Arrow schema.
- **Cost:** Not measured.
- **Test:** The tests of `tests/blocks/metadata/test_writer_metadata.py` that use `derive_file`.
