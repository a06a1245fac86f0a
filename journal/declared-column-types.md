# One declared type, and one conversion

## Problem

In 0.5.0 a value's meaning depended on its writer, its neighbours and a fit's labels. `Column` carried seven flags about
the writer to the operators, and `ColumnType` four more. Ten known issues came from that, among them the two sides of
two thresholds (W10/R42, W26/R37). Two scripts of an independent tester (a model) showed types that only a footer or a log
records: a Spark interval was read as microseconds, and `CHAR` padding matched no label.

## Choice

- A decoded column has one `stored_type`, the writer's name for it. The column cache holds it, since the cache must not
  depend on a declaration. `interpret_column` honours or refuses it, and clears it.
- `ColumnType` has `source_zone`, `scale`, `is_padded` and `is_raw`. Datasets, frames and `predict` take one syntax.
- A fit saves what its values mean. How data stores them is declared with that data (`adapt_type`).
- A commit checks only kinds and zones, so an unused interval or a long `float32` refuses nothing.

| Question | Options | Choice |
|---|---|---|
| Does `predict` inherit a source zone? | Always; never; only the column's own zone | The last. With always, a Delta table's `source=UTC` would read a CSV of local times as UTC, which 0.5.0 refused. With never, fits of 0.5.0 would lose their prices for local times |
| `timestamp:ZONE` on files without a zone | Require `source=`; take `ZONE` | Take `ZONE`, as 0.5.0 documented, unless a file has Spark's INT96. It is saved and printed |
| W21, `cut(x * 100, …)` of a `float32` | Refuse all arithmetic under a step; refuse values near an edge; read the decimal | Read the decimal. The first refuses `log(density) > 5`, and the second would refuse large continuous columns by chance. Earlier fits get the scale `stored` |
| W9, fractional levels | A scale for every fraction; only for a `float32` beyond six digits | The latter, by value, so that `C(deductible)` with 0.5 needs nothing |
| `CHAR` | Refuse; pad constants; trim at the read | Trim, as the type `char`, so input with and without padding gets one price. A padded constant is refused |
| Schemas of formats 3 and 4 | Migrate the records; complete them from the files | Complete them. Only the files show `CHAR`, a partition's zone or times without a zone. Until a commit adds files, a job with text or timestamps has one more exchange, of footers |
| Columns that 0.2.0 and 0.3.0 did not type | Flags in `Roles`; guess the kind from the design; a kind `stored` | `stored`. A guess would change the hash of a partition column |
| Spark's session zone (W10) | Decode raw ticks; rebase as UTC and invert that at the conversion | Invert, because pieces of 0.5.0 already hold values that were rebased as UTC |

## What failed

- The shortest decimal was first chosen only for columns without a type. `describe`, `evaluate --by` and `terms --add` type
  their columns earlier, and so kept the stored value. Any job may now add it, except for a hashed column.
- Converting only the rows that `where` selects did not help `start >= '1900-01-01'`, which reads the column itself. The
  condition now assumes UTC, and the selected rows are then checked.
- `infer_definition` never set `has_only_nulls`. A loop over all earlier files had hidden that.
- A scale rounded the stored binary value, so 412 of the 1,000 ties 0.005, 0.015, … differed between `float32` and
  `float64`. It now rounds the shortest decimal.
- A declared order was never compared with the labels, so `low < medium < high` had no effect.
- A table's types were applied only when a file entered it, which missed `ALTER COLUMN … COLLATE`.

## Assumptions

No component can tell these pairs apart. `docs/column-types.md` says how to avoid each.

| One case | The other |
|---|---|
| A date | An instant at midnight in UTC, exported as a date |
| The `float64` 20240100 | 20240101, rounded to `float32` and widened |
| Plain `int64` or text | An interval or a collated column whose footer a copy has dropped, as `block split` did up to 0.5.0 |
| A date before 1582 in a piece of 0.4.0 | The same date in Spark's legacy calendar |

## Measurements

On four cores of a shared machine, with frames of 4 million rows. Each figure is the best of three fits, in two alternate runs.

| Model | 0.5.0, seconds | Now |
|---|---|---|
| A slope and a factor | 0.18, 0.22 | 0.12, 0.13 |
| With `cut(x * 100, …)` of a continuous `float32` | 0.21, 0.24 | 0.21, 0.23 |
| Clustered by a `float64` | 0.92, 1.15 | 0.91, 1.08 |
| The first, with a declared scale | | 0.16, 0.19 |

Restoring a decimal took 16 ns a row with an early exit from the loop over digits, as in that table. It takes 7 ns without
a branch, and 1 ns for a `float64`. Only a column under a computed step pays it.

67 fits of 0.5.0 over 18 stored types gave its prices and evaluations, or were refused by both releases, in all 1,224
comparisons.
