# Distinct CSV codes became one number

- **Found by:** an independent tester (a model), on input files and public reports:
  `input/csv_long_identifiers_collapse`, `public/csv_merges_decimal_codes`, `public/csv_merges_exponent_codes`.
- **Symptom:** `4.1` and `4.10`, `1E2` and `10E1`, or identifiers of 18 digits were merged.
- **Cause:** Whatever looked like a number became a float64.
- **Fix:** Long whole numbers stay integers. Other collisions are refused, until `--text` or `--number` settles them.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_table_files.py`.
