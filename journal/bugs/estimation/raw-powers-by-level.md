# Raw powers of a year by level were refused without main effects

- **Showed:** `C(a):poly(year, 2, raw=True)` had a scaled condition number of 5.7e12 for ten years, against a limit of 1e10.
  With the main effects, which give the same model, it had 8.2e6.
- **Cause:** The intercept is nearly a combination of the sums of `year` and `year²` over the levels. No single level
  spans the constant, so no term could be centred.
- **Rejected:** `year * (year - 2020)` within each level is spanned, but the dependency involves all levels. By calculation,
  it gains only a factor of about 3. Adding the main effects would rename the coefficients.
- **Fix:** The first cell's working column is `(year - mean)²` in all rows. It is a term with `replaces_cell`, and
  `restore_cells` gives the terms of the reported coefficients. The condition number is 2.1e7, and 1.4e8 for four years.
  It applies only if the mean exceeds ten standard deviations and the model has no penalty.
- **Test:** `tests/programs/newton/test_raw_powers_by_level.py`.
