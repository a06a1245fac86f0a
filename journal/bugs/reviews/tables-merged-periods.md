# Rating tables omitted a merged period

- **Found by:** an independent tester (a model), on clients: `tables_lack_earlier_merged_period`,
  `terms_refuses_refit_with_merged_period --tables`.
- **Symptom:** No row had the exposure of a claim-free month, or applied to one before the latest.
- **Cause:** The tables read only the fitted levels.
- **Fix:** The latest period's row includes that exposure, and its note names each earlier merged period.
- **Cost:** Not measured.
- **Test:** `tests/programs/refit/test_periods.py`.
