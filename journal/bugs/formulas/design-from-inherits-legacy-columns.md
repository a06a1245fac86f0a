# `--design-from` passed on the reading of options that it does not keep

- **Found by:** an independent tester (a model), on the fixes to reading input: `design_from_inherits_legacy_columns`,
  `design_from_merges_decimal_clusters`.
- **Symptom:** A new `--where` ordered by code point, and 500 clusters became 62.
- **Cause:** All `legacy_columns` of a 0.4.0 fit were copied.
- **Fix:** Those of `where`, `holdout` and `fold_by` are copied only if the new fit repeats that option.
  `Roles.new_condition_nodes` and `new_value_nodes` list the nodes that the new fit, or `terms --add`, adds. They read
  their columns as any new fit does, and so do clusters. Two lists are needed because a new `where` can equal a saved
  term. `evaluate` has [its own rule](evaluate-legacy-conditions.md).
- **Cost:** Two fields in a design. Such a column is interpreted twice; not measured.
- **Test:** `tests/compatibility/test_legacy_columns.py`.
