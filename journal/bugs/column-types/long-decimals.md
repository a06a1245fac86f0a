# Long decimal identifiers were rounded

- **Found by:** an independent tester (a model), on input files: `input/long_decimal_identifiers_merge_clusters`,
  `input/hash_of_decimal_differs_from_integer`, `input/hash_of_decimal_depends_on_other_rows`.
- **Symptom:** 800 identifiers gave 26 clusters, and a holdout selected other policies in each file.
- **Cause:** A decimal became a float64 unless its scale was 0 and its whole segment fitted in int64.
- **Fix:** Whole decimals stay int64 at any scale. Any other segment with a long decimal is kept as text, whose digits
  decide hashes, clusters, keys and comparisons. As a level, or in `in`, `%` and `//`, such a value is refused until its
  column is declared text.
- **Cost:** A segment with a decimal of 10¹³ or more, and with a fraction or a value beyond int64, is cached as text and
  parsed in each pass.
- **Test:** `tests/model/test_exact_numbers.py`.
