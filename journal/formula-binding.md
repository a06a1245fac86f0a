# Binding a formula to the data

## Problem

Coefficient names must be formulaic's, but formulaic evaluates text as Python and needs the pooled
frame to learn levels. Binding runs before every fit, so its cost is part of the headline time.

## Parsing

| Option | Result |
|---|---|
| `formulaic.Formula(text)`, then an allowlist on its factors | Rejected after reading its source: the parser calls `required_variables` on the response, before any check of ours could run. Its tokenizer also counts brackets inside quotes, which breaks the reference label `'(18, 25]'`, and it restores backquoted names by substring replacement, which breaks ``exp(`x`)``. |
| Give the parser a placeholder for each operand | Chosen. formulaic does only the term algebra. Operands are parsed by `ast` and translated node by node. |

The operators of the term algebra draw on a budget before they expand. A power of 9 over 30 terms
is refused in 4 ms. The slowest accepted formulas of 10,000 characters took 0.7 s to parse.

Wrong guess: the placeholder prefix grew by one character until the formula did not contain it. A
formula built around that prefix took 20 s. A numbered prefix takes 0.25 s.

Rank reduction is reimplemented, because formulaic's needs evaluated columns. 150 seeded formulas
in the tests, and 600 more run once, gave the same names, order and columns.

## Centring

Centring each column leaves `year` and `year ** 2` nearly collinear. Instead, a product is
factorized into powers of bases, and a base is shifted if the model spans every monomial of the
expansion. The transform to the user's coefficients follows from writing both sets of columns in
one basis of indicators times monomials. The tests require a condition number below 30 for cubics
and three-way products at offsets of 2020 and 1.7·10⁹.

The range of a shifted product is unknown until the shifts are. Interval arithmetic would save an
exchange, but its box can be far wider than the data for two skewed columns, and the step limit
divides by that width. It was not built. Such models pay for a second exchange, `ranges`.

## Cost

11 factors, 4 numbers, response and exposure; 2²² rows in batches of 2²⁰; one core of a busy
machine. Nanoseconds per row, range of three alternating runs, each the best of five. "NumPy" is
commit e1f7cee. Encoding is the first pass.

| Case | Bind, NumPy | Bind, now | Encode, NumPy | Encode, now | Change |
|---|---|---|---|---|---|
| Cached columns | 0.42–0.50 | 0.27–0.45 | 0.07 | 0.04–0.07 | |
| Slices of cached columns | 3.4–5.8 | 2.1–2.9 | 0.07–0.08 | 0.04–0.06 | Compiled search for used entries, with an early exit |
| `log` of an int16 column | 3.1–4.4 | 0.75–0.84 | 0.22–0.42 | 0.08–0.09 | The same, instead of `bincount`; known bounds |
| Factor with codes up to 5·10¹⁰ | 55–57 | 4.1–5.0 | 53–57 | 3.4–4.3 | Arrow's hash table instead of `unique` and `searchsorted` |
| `where` keeps 82% | 27–32 | 17 | 17–22 | 16–17 | Compiled gather instead of `take` |
| Holdout by `hash(id) % 10` | 46–60 | 17–21 | 36–39 | 16–24 | The same; integer remainder instead of float64, which alone took 18 ns |
| `cut` of a float64 column | 2.2–2.9 | 4.7–5.5 | 1.8–3.2 | 3.4–5.3 | None to `cut`. The cause was not isolated; page faults on temporaries are the suspect |
| Batches of 1,000 rows | 169–199 | 81–89 | 66–76 | 43–52 | Fewer set and dictionary operations per batch |

Filtering copies every column, and its first encoding pass gained little. So the encoded rows of a
filtered source, or of one in small batches, stay in the job's memo up to 128 MiB, and later passes
reuse them. A larger source is filtered again in each pass. Giving excluded rows zero weight would
avoid the copy, but those rows may hold NaN or labels that are not levels, which the kernels would
then have to tolerate.

A second attempt, on 16 million cached rows and two cores, with `hash(policy_id) % 5 > 0`:

| Option | Result |
|---|---|
| Keep the condition's outcome in the memo, a bit per row (chosen) | 0.74–0.92 s to 0.71–0.86 s in six alternating pairs; faster in each, by 3–12% |
| Raise glibc's mmap and trim thresholds | Encoding alone fell from 33 to 8 ns per row in a small process, so page faults looked like the cause. In a worker it gained nothing (0.73–1.09 s against 0.82–1.25 s) |
| Filter in slices of 2¹⁶ to 2¹⁸ rows, to stay in the CPU's cache | Filter and kernel took 17.6–19.1 ns per row against 16.9; without a filter, 11.2 |
| Copy a prefix and fill its gaps from the tail | 6.1 against 7.0 ns, and nothing at 50% selected; it reorders rows |
| `llvm.masked.compressstore` | 4.1 against 7.0 ns with AVX-512, and 34–61 ns with AVX2 only |

What remains is mostly the memory traffic of the copy, which only a mask in the kernels would avoid.

`cut` now counts thresholds in a compiled loop over tiles: 1.9 to 1.1 ns per row for 8 bands of a
`float32` column.

## Constants and `float32`

`where = "rate == 0.1"` silently dropped the rows of files that stored `rate` as `float32`, and
`cut` put them in the next band, while `C(rate)` had the level 0.1. A comparison with statsmodels on
files of mixed widths found it: 999 rows were missing and the drift was 0.6 standard errors.
Comparing in the column's own width, as NumPy does, would still fail for a `float32` that a writer
has widened. So the rule is that of labels, and depends on the value alone: the `float32` nearest to
a number of up to six digits counts as that number. Seven digits would make 1048576.25 equal
1048576.2.

## Nulls in `where`

SQL drops a row whose condition is null, so `x > 1` and `x <= 1` together would lose rows. Such a
row is refused instead, with the remedy `notnull(x) and ...`.

## Partition values that look like integers

A block cannot know whether `month=12` is text, because `month=01` may be elsewhere. At first, a type
error in such a column made it text in a second pass. With only integer directories, `month >= '9'`
then compared text and left out October to December, and the term `month` became a factor. Now a
column is text only if some value is; otherwise the second pass reports the error, as it does for a
stored integer. The price: `month == '11'` is refused while the directories are 10 to 12 only.
