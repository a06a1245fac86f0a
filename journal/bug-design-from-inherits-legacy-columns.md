# `--design-from` passed on the reading of options that it does not keep

- **Found by:** an independent tester (a model), on the fixes to reading input: `design_from_inherits_legacy_columns`,
  `design_from_merges_decimal_clusters`.
- **Symptom:** A new `--where` ordered by code point, and 500 clusters became 62.
- **Cause:** All `legacy_columns` of a 0.4.0 fit were copied.
- **Fix:** Those of `where`, `holdout` and `fold_by` are copied only if the new fit repeats that option. A column has
  one reading in a fit, so one that a saved term or a repeated option needs keeps the earlier reading everywhere.
- **Cost:** Not measured.
- **Test:** `tests/compatibility/test_legacy_columns.py`.
