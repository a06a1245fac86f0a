# A column of nulls decided the type of a column

- **Found by:** an independent tester (a model), on input files: `input/null_column_turns_codes_into_numbers`,
  `input/null_column_fixes_type_of_later_files`.
- **Symptom:** Beside or after a file with only nulls of the type float64, the codes `01` to `04` became a slope.
- **Cause:** A file's schema had the type that its writer gave the nulls, and the snapshot kept it.
- **Fix:** A scan marks a column with only nulls or NaN. It trusts a maximum in the footer's statistics, and otherwise
  reads up to the first value. Such a file counts only while no file has a value. For a schema of 0.4.0, the committed
  files show this.
- **Cost:** A scan reads one page of each column without statistics. With all the new metadata, a file of 1,000 rows
  takes 0.40 ms, not 0.24 ms.
- **Test:** `tests/datasets/test_schemas.py::test_column_of_nulls_decides_no_type` and the test after it.
