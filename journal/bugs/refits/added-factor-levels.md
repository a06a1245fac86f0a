# `terms --add` chose the wrong levels

- **Found by:** an independent tester (a model), on clients: `terms_add_inherits_merged_levels`,
  `terms_refuses_refit_with_merged_period`.
- **Symptom:** A second factor of a column had an empty test, and a refit with a merged period was refused. With
  `--design-from`, a second factor also got the first one's levels.
- **Cause:** The levels of every factor were chosen again, from any saved factor with the same expression.
- **Fix:** A score test takes the model's factors unchanged. A saved factor that is still in the formula matches no
  other.
- **Cost:** Not measured.
- **Test:** `tests/programs/selection/test_terms.py`, `tests/programs/refit/test_periods.py`.
