# A refit kept the centre and the scale of its first fit

- **Found by:** an independent tester (a model), on the core.
- **Shown:** `refit_with_outdated_shift_is_refused`: after ages of 99999 were corrected, a quadratic was `ill_conditioned`.
  `rescaled_column_uses_scale_of_first_fit`: a month in thousands passed, once the column had grown.
  `rescaled_column_ignores_documented_exemption`: the fractions of the year of 1 and 2 January counted as another unit.
- **Cause:** Stored sums need a constant shift and scale, so every refit copied them. The unit check read them as current, and
  exempted only integers up to 3.
- **Fix:** A shift stays only within 3 standard deviations of the mean. The unit check reads `operand_ranges`, which each
  refit measures, and exempts every largest value up to 3 within the fitted range.
- **Cost:** The night that renews a shift reads all rows. A result has one more entry for each numeric column.
- **Tests:** `test_refit_of_powers_follows_a_corrected_placeholder`, `tests/programs/refit/test_delivery_parts.py`.
