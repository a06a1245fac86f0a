# A long run of zeros hung a worker

- **Found by:** an independent tester (a model), on stress: `stress/long_zero_label_hangs_worker`.
- **Symptom:** A commit never answered if a column of numbers had a text of 60,000 zeros.
- **Cause:** The pattern of a float backtracked in quadratic time.
- **Fix:** Text of more than 400 characters is no number, and the pattern does not backtrack over leading zeros.
- **Cost:** None.
- **Test:** `tests/model/test_exact_numbers.py::test_long_run_of_zeros_is_no_number`.
