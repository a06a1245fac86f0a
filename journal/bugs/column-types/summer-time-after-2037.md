# Summer time ended in 2037

- **Found by:** an independent tester (a model), on input files: `input/summer_time_ends_after_2037`.
- **Symptom:** Midnight in Paris on 1 July 2040 was in June.
- **Cause:** Arrow's kernels ignore the rule that follows a zone's last listed transition.
- **Fix:** `expressions/time_zones.py` tabulates the transitions from `zoneinfo`.
- **Cost:** Not measured.
- **Test:** `tests/model/test_extreme_times.py::test_local_dates_equal_those_of_zoneinfo`.
