# A frozen time factor with a `missing` label refuses every refit

- **Found by:** An independent tester (a model), who tried to break the frozen offset. 0.6.0 has it too.
- **Showed:** The refit of unchanged rows was refused for a new label.
- **Cause:** The text `none` was a key of a lookup of dates.
- **Fix:** A factor of times has only times as keys. Its null rows get their effect from `fillna`, as before.
- **Cost:** None.
- **Test:** `test_missing_label_of_a_time_factor_keeps_its_effect`.
