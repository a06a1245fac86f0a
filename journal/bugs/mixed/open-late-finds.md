# Open variants of the last fixes

Independent testers (models) found these while testing the fixes. The README's known issues describe each. Unless a row says
otherwise, no fix was tried. The tests are in `tests/end_to_end/`.

| Part and test file | Script | Cause |
|---|---|---|
| Commits and nights, `test_night_order_variants.py` | `counted_list_leaves_fits_refused` | `list_redelivered_files` takes any later copy for a later delivery |
| | `timely_first_night_is_refused` | `choose_parent_from_dry_run` has no base on a first night |
| | `retried_repair_refuses_list` | `_has_finished_copy` caps a committed file's arrival at the commit's time |
| Refits and reviews, `test_refit_and_premium_variants.py` | `zero_placeholder_disorders_weeks`, `day_first_dates_refuse_next_day` | 0 may be a week, and 19012031 may begin with a year |
| The same, `test_sparse_columns.py` | `sparse_outliers_break_limit` | Outliers in over 4% of a sparse column's nonzero values set its typical magnitude |

Several of the refusals are regressions, whose fixes stay.
