# Tables gave another price beyond the ends of a curve

- **Found by:** an earlier review by a model; it was a documented limit.
- **Showed:** With `log(age)` fitted up to 79, a rounded query and a workbook gave the age 120 the price of 79, and `predict` extrapolated.
- **Cause:** The tables' rule was to take the nearest row.
- **Fix:** `find_price_limits` finds how far beyond each end the column's variables stay constant. The rounded query gives `NULL` beyond that, and the
  note of each end row, in the workbook and in `tables --per-value`, states the limit. A capped number, a clamped spline and the last step of `floor()` keep their prices.
  Extrapolating the last two rows was rejected: it is exact only for a straight line, and it multiplies their rounding errors.
- **Cost:** Such a policy has no price in the tables, also for a straight trend. `clip()` in the formula gives every route the former one.
  The limits come from about 700 probes and the terms' constants, so a term that changes only between two probes is missed.
- **Test:** `test_tables_have_no_other_price_beyond_a_curve`.
