# Bands of a long decimal failed the job

- **Found by:** an independent tester (a model), on the fixes to reading input: `cut_of_long_decimal_fails`.
- **Symptom:** `cut` of a decimal above 1e13 raised a TypeError.
- **Cause:** The labels kept the `exact_texts` of the numbers.
- **Fix:** `assign_bands` drops them.
- **Cost:** Not measured.
- **Test:** `tests/model/test_exact_numbers.py`.
