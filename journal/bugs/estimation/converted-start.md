# A refit of unchanged rows reported changes

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `changes_wrong_for_factor_spelled_twice`: a shift of 16.6 standard errors.
  `rms_limit_wrong_for_raw_polynomial`: a change of 19,268%.
- **Cause:** `convert_start` matched the first factor with an equal expression. It also added a tiny cubic coefficient
  to a huge intercept and subtracted it again.
- **Fix:** It starts from the coefficients of equal name, and solves only for the remaining difference, so equal designs
  are copied exactly. Each synthetic row compares one monomial, without the constant. Factors match by name first, and
  those with one expression get one label in a row.
- **Rejected:** One label for each expression with a single set of rows: two spellings with different references make
  two rows equal. Each reference therefore has its own set.
- **Cost:** Not measured.
- **Tests:** `test_refit_of_unchanged_rows_has_no_change` (32 seeded formulas, of which 12 fail on 0.4.0),
  `test_another_spelling_of_the_model_has_no_change`.
