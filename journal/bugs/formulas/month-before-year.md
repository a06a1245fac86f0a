# Periods such as `012031` were ordered by their month

- **Found by:** an independent tester (a model), on the core.
- **Shown:** `month_first_period_has_wrong_latest`: a claim-free `042031` was merged into `122030`, at twice March's rate.
- **Cause:** Digits that do not begin with a year were a running number.
- **Fix:** If every label is a month and then a year, they are ordered by time. With years of two digits, all must be
  consecutive months or quarters; two were too few (`month_end_labels_are_ordered_by_day`, `period_variants`). A label that
  may begin with a year keeps that reading (`fiscal_year_periods`). Days such as `15012031` are ordered as refits met them, like `15.01.2031`, since either field may be
  the month.
- **Open:** Six digits that begin with a day or a week still count as a running number.
- **Cost:** A `fit` on such days has no latest period, so it refuses to score a later one.
- **Test:** `tests/programs/refit/test_periods.py`.
