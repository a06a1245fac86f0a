# One pass for profiles, and one for totals by group

## Problem

Six requests profiled columns and five summed by group. Each had its own code for selection, finite
ranges or row totals.

## Decision

| Request | Replaces |
|---|---|
| `LevelsRequest` | `ColumnRangeRequest` (with `specification=None`), `FoldKeysRequest` (with `level_limit`) |
| `SchemaRequest` | `ColumnNamesRequest` |
| `GroupTotalsRequest` | `LevelTotalsRequest`, `TablesRequest`, `EvaluationRequest` |
| `DeliveryRequest` | `DeliveryFilesRequest` |

## Options rejected, from the code and without a measurement

- `SchemaRequest` in `LevelsRequest`. It reports stored columns: absent, unsupported and
  inconvertible ones are findings, and timestamps are not converted to local time.
- `ColumnTypesRequest` in `SchemaRequest`. The snapshot's schema answers it without an exchange.
- `DistinctValuesRequest` in `LevelsRequest`. Labels shorten float32 values, which would move knots.
- `DeliveryRequest` in `GroupTotalsRequest`. It groups by block, which an encoded batch does not
  name, and sums a variance.
- Caching a `LevelsRequest` without a specification. A missing column stops `Selection` from removing
  rows of zero exposure, and that error is not reported, so other inputs' ranges would be wrong.

## Measurements

CPU milliseconds in the passes on a frame of 2 million rows: the best repeat of each of three runs.
The machine was busy. Alternating runs suggested that `evaluation` was 20% slower, which was noise:
the last three rows ran both versions at once on one core. All results were equal bit for bit.

| Exchange | Before | After |
|---|---|---|
| `level_totals` | 31 to 45 | 23 to 25 |
| `fold_keys` | 1.3 to 1.5 | 4.3 to 7.0, in one exchange fewer |
| `evaluation` | 75 to 80 | 76 |
| `bands` | 42 to 44 | 42 to 43 |
| `tables` | 55 to 56 | 52 to 54 |

`fold_keys` now hashes a task's first batch, not its first 4,096 rows.

The merge exposed a fault. `describe` padded its edges with the largest float, so `+inf` passed them
all and was counted as null. `find_bands` now pads with NaN.
