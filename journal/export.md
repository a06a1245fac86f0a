# One query for two databases, and a workbook with a bound

## The problem

A rate review ended at `tables`, a CSV file that someone had to turn into a rating engine by hand. The rules that decide real prices
(fallbacks, later periods, nulls, float32 edges) were notes in that file. The goal was one `SELECT` that DuckDB and PostgreSQL run
unchanged and that equals `predict`, and a workbook whose error is stated.

## Intermediate values

Guards repeat their operands: `ln(x)` raises an error for 0, so it becomes a `CASE` with three uses of `x`. Nested guards then grow
exponentially, so values need names. The result must still have only the table's columns and the prediction.

| Option | Result |
|---|---|
| Nested subqueries | The last one cannot drop the helper columns: `EXCLUDE` exists only in DuckDB |
| Carrying the row as one value, and expanding `(row).*` | A syntax error in DuckDB 2.0 |
| `CROSS JOIN LATERAL` for each stage | Both run it. DuckDB 2.0 turns it into projections: 0.22 s for seven stages of 3 million rows. PostgreSQL copies each value into every use |
| The same with `OFFSET 0`, `LIMIT`, `ORDER BY` or `random()` against that copying | DuckDB takes 2.1 to 3.6 s, because each forces a real join |
| The same with an unused `WITH` (chosen) | PostgreSQL does not flatten such a subquery, and DuckDB ignores it |

Seconds for a million rows, on one core of a busy shared machine, one run each, with PostgreSQL 15 (JIT off) and DuckDB 2.0:

| Model | Coefficients | `predict` | DuckDB | PostgreSQL | PostgreSQL without `WITH` | DuckDB 1.2 | Writing the query, the workbook |
|---|---|---|---|---|---|---|---|
| Factors, bands and a logarithm | 13 | 0.10 | 0.14 | 4.0 | 4.0 | 1.3 | 0.003, 0.12 |
| `s(age)` and a 5 × 5 `te` | 45 | 0.44 | 0.47 | 22 | 51 | 4.9 | 0.04, 2.6 |
| 40,000 postcodes and 5,000 vehicles | 45,007 | 0.37 | 1.4 | 6.6 | 3.5 | 2.3 | 0.18, 1.9 |

So the `WITH` costs the wide model 3 s and saves the smooth one 29 s. It stays, because without it the growth has no bound. The sums of the
predictions agreed with `predict` to 3 × 10⁻¹⁴. The rounded query took 0.3, 3.4 and 2.6 s in DuckDB.

A factor of up to 64 labels is a `CASE`, which a reviewer can read, and a larger one a join with `VALUES`, as in the table above. With a lookup table of a million keys and
100,000 rows, DuckDB took 33 s, and the test's process 10 GB. So more than 5,000 plain keys are now two texts, which `string_to_array` splits: 0.85 s and 1.7 GB, and in PostgreSQL
0.87 s instead of 3.4 s. The separator is `|`, because a change of line endings must not change a key. Writing that query takes 4 s, and its workbook 22 s.

The columns of a spline without
factors are merged into one piecewise polynomial.

## Where the databases differ from NumPy

Each of these gave or would have given a wrong price. A test compares every operator with `predict`, row by row, on such values.

| Case | Form |
|---|---|
| Integer division; `1 // 0.1` is 9, but `floor(1 / 0.1)` is 10 | Every number is a double. The remainder comes from exact products of 26-bit halves |
| Identifiers beyond 2⁵³ | A second, decimal form of the value, through `//`, `%`, `where` and `fillna`. The first version lost it after one `//` |
| NaN equals NaN and exceeds all numbers; `LEAST` ignores null | NaN becomes null before any test, and `minimum` is a `CASE` |
| DuckDB rounds a tie away from zero, and reads `0.1` as a decimal | Ties are handled apart, and literals have an exponent |
| `fillna(cut(…))` would hide a value outside the edges | Each refusal of `predict` is a condition of the final `CASE`, not a null that flows on |
| A session's time zone; an integer column for text labels | `pg_typeof`, which both have, selects the conversion or gives `NULL` |
| A backslash in a label, with `standard_conforming_strings` off | `chr(92)` |
| A line feed in a column's name | The first version indented it, and so named another column |
| No common `erf`, xor or Unicode normalization | The fit's own polynomial for the normal tail; `(a \| b) - (a & b)`; both forms of each label as keys |

A refused row gets `NULL`, not an error. An error would end a batch of a million quotes for one bad row, and neither database has a
common way to raise one.

`hash()` of text is XXH3, with five code paths by length. It is specified, but has no SQL form.

## The workbook

It reuses the values of `tables --per-value`, so there is one rule for tabulating a curve. Rebasing moves the base of an axis before the
inclusion and exclusion that splits interactions, so no price changes. Rounding is not offset by the base, which would need the rows.

A filed tariff is the rounded one, so `--round` with SQL computes the workbook's tables instead of the exact terms. The tests price rows
with their own reader of the workbook, and compare both databases with that.

XlsxWriter writes 16 digits, which merged the two rows on the sides of a step, such as 7.35 and the next float. The workbook now has 17.

## Finds of an independent tester (a model)

| Find | Fix |
|---|---|
| `export severity.json frequency.json` kept the claim count as the exposure, and so priced claim-free policies at 0 | The order is checked against the fits' responses |
| The rounded query gave `log(0)` the price of the nearest row | It checks each term's operands too |
| A workbook had the key `00900` as text for rows with the number 900 | Keys have the rows' type, also in `tables` |
| The query skipped the key `20240113` of date rows, and so took the default | Keys go through the parser of `predict`. A level that it cannot read is refused |
