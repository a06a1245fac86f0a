# A float32 differed from the decimal that it stores

- **Found by:** an independent tester (a model), on statistics and clients:
  `statistics/float32_with_seven_digits_is_unequal`, `clients/bands_misplace_float32_values`.
- **Symptom:** `premium != 12345.67` kept the rows with that premium. The bands of a table misplaced rows on their
  edges.
- **Cause:** A constant matched its float32 only up to six digits, and the edges of bands never did.
- **Fix:** In a float32 column, a value equals its shortest decimal. In a float64 column the limit stays, since
  1048576.25 is not 1048576.2. Bands use the same rule.
- **Cost:** Not measured.
- **Test:** The tests on float32 in `tests/model/test_exact_numbers.py`.
