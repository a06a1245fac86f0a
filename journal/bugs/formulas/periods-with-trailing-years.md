# Periods that begin with a day or a week were misordered

- **Found by:** independent testers (models), on the fixes to refits: `day_first_dates_refuse_next_day`,
  `zero_placeholder_disorders_weeks`.
- **Shown:** `311230` counted as later than `010131`, and week 52 as later than week 2 if 0 was a level. A later period
  was then scored as the wrong one.
- **Cause:** Each label was parsed alone, and a 0 ended the cycle of a year.
- **Fix:** One format is chosen for all levels: that in which they are most evenly spaced. 0 precedes 1, whether it is a
  period or a placeholder.
- **Failed:** The shortest span alone: the quarter ends `250331` to `261231` span fewer days in 2030 and 2031.
  The first days of months, such as `010226`, span fewer days as dates of 2001. That reading is excluded.
- **A tester of the fix** found mid-month dates for which both readings are about as even (`leading_years_with_gap`,
  `twelve_months_with_trailing_years`). They now have no order until refits show it. Another found that annual dates
  counted as running numbers (`annual_dates_with_trailing_year`), which is fixed.
- **Measured:** 600 random windows for each of 16 formats, half of them with a missing period. A wrong latest period
  fell from 610 to 85 windows, and formats that begin with the year have none.
- The 85 have [four digits](four-digit-periods.md).
- **Cost:** Not measured.
- **Tests:** `test_dates_of_digits_are_ordered_by_time`, `test_zero_precedes_the_first_period_of_a_year`.
