# Periods are declared

## Problem

Release 0.5.0 took a factor for a time factor if its name had a word such as "month", read digits in the date format in
which they were most evenly spaced, and ordered other text by code point unless a pattern said otherwise. Six known issues
came from it (W11, W23, R4, R25, R26, R36). They were the two sides of thresholds: `1510` to `1508` are the 15th of eleven
months, and equally the months of 2015 without September. No further evidence separates them.

## Options

| Option | Result |
|---|---|
| More patterns and thresholds | Each of the fixes of 0.5.0 made another correct input a refusal, or the reverse |
| `strptime` for declared formats | It has no quarters or running numbers, reads month names in the worker's locale, and splits `131` under `%m%d` by its own rule |
| A small table of directives, compiled to one pattern (chosen) | A label's position is its fields in mixed radix. The same table gives the automatic formats, the suggestions in refusals, and the upgrade |

## Decisions

- **A label that does not match is refused.** Treating it as a placeholder would hide a wrong format: under `%d%m%y`, the
  labels of `%m%d%y` match only up to the 12th. `placeholders=[...]` states the exceptions. 0 is not in a cycle, since the
  months `11, 12, 0` would otherwise make a placeholder the latest period.
- **The parser removes `period()` from a factor.** The factor's expression stays the column, so tables, comparisons and
  `--design-from` need no case for it, and an approved fit can gain the declaration.
- **A factor saves a set of formats.** `203101` is a month or a week, with one order. The same set serves fits of 0.5.0: they
  get each format that reproduces their saved order, a label is later only if all formats agree, and a refit drops those
  that a new label contradicts. A single format chosen by spacing would have kept the inference.
- **A window of a cycle begins after its longest gap.** It is a stated convention. Months 1 and 8 are read as August to
  January, whatever the user meant; both meanings have the same labels. Since 0.7.0, such labels [need a stated beginning](bugs/formulas/cycle-with-several-gaps.md).
- **`code_points(x)` is a declaration too.** A declared order is impractical for postcodes.
- **A monotonic term follows the declared order.** An independent tester (a model) found that `increasing(period(...))`
  sorted the labels as numbers. `month(x)` stays numeric, as in a comparison, so that fits of 0.5.0 keep their constraint.
- **A comparison has no window.** `period(x, cycle=12) >= 11` is November and December. A window depends on the selected
  rows, so a `where` that used it would depend on its own result.
- **Two spellings of one period are refused,** also as an unseen level. They had two coefficients, and the factor lost its
  order. One merged level was rejected, since `A1` and `B1` also match `cycle=12`, and `group()` states the merge.
- **Folds score like holdouts.** A shrunk level that was only in the held-out fold had the coefficient 0, although `predict`
  gives it the fallback or the latest period: a deviance of 32.7 instead of 0.14. A design for each fold would have lost
  the shared pass. The held-out rows are instead summed at a linear map of the estimate, and the derivatives are mapped
  back. If a fold's certificate needs the extremes of the rows, those are of the rows with their own levels, so the
  third-order term of `deviance_error_bound` was then [not proven for the substituted rows](bugs/estimation/fold-bound-of-substituted-levels.md).

## What failed

- The upgrade first kept `%n` and the week formats beside any date format. `0131` after `1230` was then refused, because it
  is a smaller number. They now count only if the name says "week", the numbers share their hundreds, or nothing else fits.
- A running number of an earlier fit needs its old horizon, or a new code 999 would be priced as the latest period. It is
  saved as `period_horizon`, which no new fit has.

Labels that showed no time, such as `winter` and `spring` in a column named `period`, were ordered by arrival. A new one is
now refused.

Tests: `tests/model/test_period_formats.py`, `test_period_comparisons.py`, `tests/programs/refit/test_periods.py`, and
`tests/compatibility/test_inferred_orders.py`, whose fixture release 0.5.0 wrote.
