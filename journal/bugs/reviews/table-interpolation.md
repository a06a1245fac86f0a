# Per-value tables missed their curve

- **Found by** an independent tester (a model), on clients: `per_value_tables_miss_curvature`,
  `per_value_tables_interpolate_across_step`, `per_value_tables_coarsened_by_outlier`,
  `per_value_tables_skip_integer`.
- **Symptom:** Interpolated rates were up to 46% off.
- **Cause:** The rows depended on the range or the histogram, not on the curve.
- **Fix:** `refine_values` subdivides each interval until its probes are within the tolerance. Adjacent floats at a
  step printed as one value, so it stops at 12 digits.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
