# Values that did not convert to the fitted type were scored

- **Found by:** an independent tester (a model), on clients: `clients/predict_misreads_boolean_minus_one`,
  `predict_depends_on_zone_of_input`, `predict_misreads_boolean_partition`.
- **Symptom:** A boolean stored as -1, a zoned time in a fit without a zone, and a boolean in a fit of `garage=True`
  directories each got a wrong price.
- **Cause:** After a failed conversion, a related type was passed on. Text from directories accepted any value, even if
  the directories spell it differently.
- **Fix:** All three are refused. A schema records whether a directory has another spelling than its value's text; one
  from 0.4.0 learns that from its next delivery. An earlier fit learns it from its own levels and constants. Earlier
  fits still read INT96 in UTC; those of 0.3.0 saved no type for it, so their expressions identify the column.
- **Cost:** Such input must be converted first.
- **Test:** `tests/model/test_logical_types.py::test_value_that_does_not_convert_is_not_scored` and the test after it;
  `tests/compatibility/test_legacy_columns.py`; the tests on INT96 in `tests/blocks/metadata/test_writer_metadata.py`.
