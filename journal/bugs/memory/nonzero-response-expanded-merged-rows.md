# A retention model expanded a whole segment to one array for each row

- **Found by:** an independent tester (a model).
- **Showed:** A binomial fit of `I(1 - lapsed)` on 96 million policy-months took over 6 GiB in the `levels` exchange. The fit of `lapsed` took 271 MiB.
- **Cause:** `RowTotals.add_merged_batch` repeated each merged row with a nonzero response once for each of its source rows, to sum the saturated log-likelihood.
- **Fix:** `sum_saturated_terms` takes the rows' counts.
- **Cost:** None.
- **Test:** `tests/memory/test_segment_passes.py::test_nonzero_response_does_not_expand_merged_rows`.
