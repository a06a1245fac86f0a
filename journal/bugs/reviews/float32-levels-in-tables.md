# A float32 and its decimal were still two levels

- **Found by:** an independent tester (a model), on the fixes to reading input: `float32_levels_split`.
- **Symptom:** `describe --by` and `evaluate --by` listed 12345.669921875 beside 12345.67, and `fit` had 654321.125
  beside 654321.1.
- **Cause:** Only `fit` merged the forms, and only for exact values of ten digits.
- **Fix:** The factors of `--by` merge them too, and a shortest decimal of up to seven digits always matches. A float64
  654321.125 has the bytes of a widened float32, so it also joins 654321.1 if both occur. For clusters and `compare`,
  see `bugs/column-types/long-float32-levels.md`.
- **Cost:** Not measured.
- **Test:** `tests/model/test_exact_numbers.py`.
