# A table omitted a condition beyond a cap

- **Found by:** an independent tester (a model), on the fixes to results: `table_omits_flag_beyond_bound`, `table_step_at_fractional_minimum`.
- **Shown:** With `minimum(x, 20) + I(x == 99)`, policies with 99 had half their price. So could a value at a step such as `1 / 12`.
- **Cause:** The search for a table's ends ignored the constants of conditions, and a fraction was no constant.
- **Fix:** It tries each constant, and the terms stay variables if one changes the rate. An end that equals a constant is not rounded.
- **Cost:** Not measured.
- **Test:** `test_condition_beyond_a_cap_or_at_a_fraction_is_priced`.

A tester of the fix found that a spline beside such a flag lost its table, and that a flag close to the cap was still omitted
(`spline_loses_table_beside_condition`, `table_omits_flag_near_bound`). The table now extends beyond the constant.

A computed constant, as in `x / 1000 >= 9`, was still missed. Random models showed the same between the ends, also with an
evaluation: `x / 12 == 351` and `x % 1000 == 212` had no row. `list_breakpoints` now solves each condition for the column by
bisection, and a column whose remainder has no known range stays a variable. `test_computed_condition_is_priced` shows both.

Of 2,534 tables of random models with conditions at and beside their rows' values, 376 differed from `predict` before and 25 now.
They took about twice as long, 46 ms each. In the 25, a row differs from a step only beyond 12 digits, as 0.35000000000000003
does from 0.35. Four of them were right while that step was omitted. A spreadsheet reads two such levels as one number, so
no fix was tried (`test_value_that_equals_a_constant_to_twelve_digits_is_priced`).
