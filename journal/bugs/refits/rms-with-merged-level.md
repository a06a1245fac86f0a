# The root mean square change missed a merged level

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `rms_limit_misses_merged_level`: 2.25% for a true 11.79%, and the limit passed.
- **Cause:** The figure came from the information matrix, which needs the previous predictor in the new design's span.
- **Fix:** If the refit merges rows that the previous fit told apart from the fallback, a pass over the rows computes
  the figure.
- **Cost:** That night reads all rows; not measured.
- **Tests:** `test_rms_change_covers_the_rows_of_a_merged_level`.
