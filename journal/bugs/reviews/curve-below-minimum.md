# A curve began below the smallest value

- **Found by:** an independent tester (a model), in a browser.
- **Showed:** The curve of `s(x)` began at -0.0999 for a smallest x of 0.00005, in a report from a file. Another tester's `rounded_end_drops_prices_of_fitted_rows` showed that beside `log(x)`, the workbook then had no price for 74% of the fitted rows.
- **Cause:** The end was rounded to eight digits, which moved it inside the outer knot. The search for an outer end then found fitted rows beyond it, and moved it by a whole step.
- **Fix:** An end that is a knot or another constant of the term keeps its digits, unless they are rounding noise.
- **Cost:** None.
- **Test:** `test_curve_of_a_smooth_term_starts_at_a_minimum_with_many_digits` in `tests/results/test_effects.py`.
