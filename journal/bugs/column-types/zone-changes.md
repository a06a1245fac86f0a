# Saved fits after a change of stored times, and policy years in CSV

An independent tester (a model) of the fixes to reading found these. `tests/end_to_end/test_zone_changes_and_subtotals.py` has
a test for each. No fix was tried for the open ones, and no cost was measured.

| Script | Cause | State |
|---|---|---|
| `utc_refit_mixes_clocks` | `_bind_declared_zone` passed over a model in UTC | The refit is refused |
| `nan_file_loses_filled_zone` | NaN became null after the test for an all-null column | Fixed |
| `spark_extract_shifts_prices`, `refit_shifts_rewritten_dataset`, `redeclared_zone_refuses_refit` | See `bugs/column-types/int96-in-declared-zones.md` | Tested, like the first, in `test_spark_timestamps.py` |
| `csv_policy_subtotals_count_twice`, `csv_renewals_still_refused` | `list_grouped_sums` discounts a constant sum, and ignores whether the claims agree with it | [Fixed](../csv/csv-constant-subtotals.md) |
