# Clusters of long fractions were split by a float32 file

- **Found by:** an independent tester (a model), on the fixes to reading input: `float32_coordinates_split_clusters`.
- **Symptom:** 100 latitudes, as float32 in one file and float64 in another, were 175 clusters.
- **Cause:** The shortest decimal of a float32 was assumed to be the original value.
- **Fix:** A float32 cluster column is refused beside a float64 fraction that its own float32 would not restore.
- **Cost:** A loop over the distinct fractions of a float64 cluster column: 0.65 s for 200,000 in a million rows.
- **Test:** `tests/end_to_end/columns/test_column_types.py::test_float32_cluster_whose_shortest_decimal_differs_is_refused`.
