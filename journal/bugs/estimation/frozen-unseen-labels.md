# A frozen refit scores unseen labels unlike `predict`

- **Found by:** An independent tester (a model).
- **Showed:** A backfilled day got the latest day's effect, and the intercept was 8.9 standard errors off. A label outside `levels` was accepted.
- **Cause:** The frozen offset was a lookup with one default for all unseen labels, chosen by a rule of its own.
- **Fix:** The offset uses `find_open_factors`, `map_later_periods` and `check_unseen_periods`, as `predict` does. `verify --recompute` builds the same offset, so it now rejects the wrong results of 0.6.0.
- **Cost:** A time factor's labels are evaluated twice.
- **Test:** `test_unseen_period_has_the_effect_that_predict_gives_it` and the two refusals after it.
