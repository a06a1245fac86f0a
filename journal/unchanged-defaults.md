# Reported behaviour that stays

Independent testers (models) of the clients and of the core reported these. Their scripts still exit with 1.

| Script | Behaviour | Why it stays |
|---|---|---|
| `http_review_jobs_read_latest_snapshot` | Over HTTP, `evaluate`, `terms` and `recompute` default to the latest snapshot, and the commands to the fit's | The API documented that default, so programs may rely on it. The page now spells out the difference |
| `python_ignores_unused_named_term` | A `terms` dictionary may have a name that the formula lacks | One dictionary can serve several formulas. A model file is refused because the name may be a misplaced option |
| `float32_arithmetic_splits_levels_and_bands` | `share * 100` is 10.00000015 for the `float32` 0.1, and so above the edge 10 | Arithmetic is float64 on the stored values, and saved fits rely on that. No fix was tried, and it is a known issue |
