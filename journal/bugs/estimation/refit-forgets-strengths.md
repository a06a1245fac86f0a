# A refit of unchanged rows gives other strengths

- **Found by:** An independent tester (a model).
- **Showed:** A wide refit moved a rate by 314%, another was refused as `aliasing`, and a refit of two smooths moved a coefficient by 1.3 standard errors.
- **Cause:** A start gave its coefficients, but not its strengths, so the search began at the defaults and ended at another maximum of REML.
- **Fix:** Every estimated strength starts at the saved one of its term.
- **Cost:** None.
- **Test:** `test_strength_search.py` refits each model. `test_refit_of_the_same_rows_stays_at_the_higher_of_two_maxima`.
