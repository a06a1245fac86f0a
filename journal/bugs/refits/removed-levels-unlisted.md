# `changes.levels` omitted levels that left

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `removed_period_is_not_listed`.
- **Cause:** Removals were skipped for any factor with a fallback, which a merged period also sets.
- **Fix:** Every level that loses its coefficient is listed, merged or not. Factors match by expression, so a respelled
  one is covered.
- **Cost:** None.
- **Tests:** `test_removed_period_is_listed_beside_a_merged_one`, `test_rms_change_covers_the_rows_of_a_merged_level`.
