# A two-way table interpolated across a step

- **Found by** an independent tester (a model), on results: `product_table_interpolates_across_step`,
  `clipped_spline_loses_curve`.
- **Symptom:** Log rates of `I(value > income)` were off by up to 0.49. A clipped spline beside such a term had no
  curve.
- **Cause:** Every function of two columns got a table, and each axis was refined only at the base and the ends of the
  other.
- **Fix:** Only a product of functions of one column each gets a table, and an axis is also refined where the other
  functions are largest. Any other term stays an exact `variable`, and does not affect a column's range.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
