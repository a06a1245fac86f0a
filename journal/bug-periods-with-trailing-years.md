# Periods that begin with a day or a week were misordered

- **Found by:** independent testers (models), on the fixes to refits: `day_first_dates_refuse_next_day`,
  `zero_placeholder_disorders_weeks`.
- **Shown:** `311230` counted as later than `010131`, and week 52 as later than week 2 if 0 was a level. A later period
  was then scored as the wrong one.
- **Cause:** Each label was parsed alone, and a 0 ended the cycle of a year.
- **Fix:** One format is chosen for all levels: that in which they span the fewest days. 0 precedes 1, whether it is a
  period or a placeholder.
- **Failed:** The first days of months, such as `010226`, span fewer days as dates of 2001. That reading is excluded.
- **Limit:** A day and a month without a year, such as `3012` and `3101`, are also a year and a month, so they ascend.
- **Cost:** Not measured.
- **Tests:** `test_dates_of_digits_are_ordered_by_time`, `test_zero_precedes_the_first_period_of_a_year`.
