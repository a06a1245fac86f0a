# Comparisons matched by name

- **Found by** an independent tester (a model), on clients and the report: `compare_misstates_named_polynomial`,
  `compare_does_not_restate_renamed_polynomial`, `comparison_holds_factor_at_two_levels`,
  `comparison_drops_respelled_factor`, `compare_merges_worker_local_paths`.
- **Symptom:** Equal fits had two curves, and coefficients and files were missing.
- **Cause:** Terms were keyed by name, and blocks by path.
- **Fix:** Terms match by expression, and blocks by id, path and worker. A spline with other knots leaves the
  intercept without a shift.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
