# Parts of the pandas metadata were ignored

- **Found by:** an independent tester (a model), on public reports and commits: `public/fastparquet_order_is_ignored`,
  `public/fastparquet_partition_turns_factor_into_slope`, `commits/nan_attribute_turns_factor_into_slope`.
- **Symptom:** A categorical lost its order or became a slope, if fastparquet wrote it or `DataFrame.attrs` had a NaN.
- **Cause:** `ordered` and `partition_columns` were not read, and an error of the strict JSON parser was swallowed.
- **Fix:** The metadata is parsed with `json`, as in pandas. Invalid metadata makes the file unreadable.
- **Cost:** Not measured.
- **Test:** `tests/blocks/metadata/test_writer_metadata.py`.
