# A fit of dates scored a time of day

- **Found by:** an independent tester (a model), on commits: `commits/predict_compares_timestamp_with_date`.
- **Symptom:** With `start <= '2024-02-01'`, 09:30 on that day got the price of a later day.
- **Cause:** A timestamp that did not convert to a date was passed on unconverted.
- **Fix:** It is refused.
- **Cost:** Such input must be truncated to dates first.
- **Test:** `tests/model/test_logical_types.py::test_fit_of_dates_refuses_a_time_of_day`.
