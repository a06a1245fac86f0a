# `fillna` and `where` rounded uint64 values

- **Found by:** an independent tester (a model), on statistics: `statistics/fillna_rounds_uint64_values`.
- **Symptom:** `fillna(policy_id, 0) % 2 == 0` selected every row.
- **Cause:** NumPy promotes uint64 with int64 to float64.
- **Fix:** The result has the integer type that holds its values, or is refused.
- **Cost:** Not measured.
- **Test:** `tests/model/test_exact_numbers.py::test_choice_keeps_the_digits_of_uint64`.
