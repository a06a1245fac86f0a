# Infinite times overflowed

- **Found by:** an independent tester (a model), on input files: `input/infinite_date_is_fitted_as_number`,
  `input/infinite_timestamp_wraps_around`.
- **Symptom:** DuckDB's `infinity` became a day in 1969 or in 36040.
- **Cause:** Conversions to microseconds and between zones had no overflow check.
- **Fix:** They saturate. An infinite time compares correctly, and its year or difference is infinite, which a fit
  refuses.
- **Cost:** Not measured.
- **Test:** `tests/model/test_extreme_times.py::test_infinite_time_compares_but_is_no_number`.
