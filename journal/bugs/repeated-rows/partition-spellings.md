# A partition column had the wrong type

- **Found by:** an independent tester (a model), on input files, public reports and protocols:
  `input/null_partition_turns_slope_into_factor`, `protocols/negative_zero_partition_turns_slope_into_factor`,
  `public/text_partition_turns_factor_into_slope`.
- **Symptom:** One directory `NULL` or `-0` turned a slope into a factor. Text codes by which pandas had partitioned
  became a slope.
- **Cause:** The type came from a short list of spellings, and ignored the file's pandas metadata.
- **Fix:** A recorded type of text or boolean comes first. More spellings are numbers. The spellings of null decide no
  type, and are null unless the column is text. They are interpreted on conversion, so block ids stay.
- **Cost:** Not measured.
- **Test:** `test_partition_type_covers_the_spellings_of_writers` and `test_partition_has_the_type_that_pandas_recorded`
  in `tests/datasets/test_schemas.py`.
