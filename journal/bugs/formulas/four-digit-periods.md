# Periods of four digits were misordered

- **Found by:** the random windows of [an earlier fix](periods-with-trailing-years.md).
- **Shown:** `3101` counted as later than `0102`, and `1231` as later than `0101`. `predict` refused `2701` after `2612`.
- **Cause:** Day and month, and a short year and a month, were no candidate formats. Dates without a year did not wrap.
- **Fix:** They are candidates, and labels have no order if a plausible format gives another one. Consecutive leading years
  are always read as years. The distance to a later label passes over the end of a short year. A saved numeric order of
  ambiguous digits does not make a smaller label later.
- **Failed:** Trailing years before 2013 made 500 and 1000 weeks of 2000, so that 1200 was scored. Round amounts are excluded.
- **Measured:** Of 10,200 random windows in 17 formats, half of them with a missing period, 499 had a wrong latest period
  and now 20. The next period is scored in 8,533 instead of 7,796.
- **Cost:** 43 windows whose latest period was right now have none until a refit shows it, such as `3004` and `3101`.
- **Open:** 19 of the 20 have one day in most months, without a year. They are also a calendar year with a gap, so no rule
  orders both. The other is `316, 616, 916, 317`, which is taken for numbers because no label has four digits.
- **Tests:** `test_four_digits_that_do_not_ascend_have_no_wrong_order`, `test_four_digits_that_ascend_have_a_next_period`;
  `test_one_day_of_eleven_months_has_no_wrong_order` is an `xfail`.
