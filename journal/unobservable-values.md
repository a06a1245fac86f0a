# Input that has two readings

## Wrong answers

In each row, the two histories give files with the same bytes. The information was lost before fewround read them.

| The file has | A correct history | The fault | To avoid it |
|---|---|---|---|
| A CSV row that is the sum of the next two | A policy's earlier year, [cell for cell](csv-totals.md#two-files-with-the-same-cells) | An unlabelled subtotal | `--expect-total` |
| The `float64` 20240100 | That code | 20240101 was rounded to `float32`, and widened | Store codes as integers or text |
| The date 2024-02-01 | A local date | Midnight in UTC, which is in January in New York | Export the offset, or declare `source=UTC` |
| Plain text or integers | Those values | A copy has dropped the footer's collation, padding or interval | Copy with the footer, or declare `char` |
| The date 1500-01-03 | That date | 1499-12-25 in Spark's legacy calendar, in a piece that lacks the footer | Split the original again |

Two signs can be observed, and neither decides. A search for rows that are sums had [both errors](csv-totals.md#problem) after six changes of its thresholds. Large codes that are
all exact in `float32` suggest a rounding, but months such as 20240100 and 20240200 are exact too. Neither was built again.

The strict xfail tests are in `tests/model/test_converted_values.py`, and `test_unlabelled_subtotals_are_refused_without_a_control_total`.

## Refusals

[Eighteen refusals of correct input](known-issues-0.5.0.md#refusals-of-correct-input) remained in 0.6.0. Each names a remedy. They were reviewed by that table, and not run again.

| Kind | Ids | The other history, or the cause |
|---|---|---|
| The disks do not show the intent | R2, R7, R8, R12, R30 | A copy; a writer's staging directory; an old disk; a lost volume; half of a correction |
| A log does not show its ancestry | R21, R34, R40 | A table that was rolled back, diverged or rebuilt |
| The values do not show their meaning | R4, R9, R36, R37 | Another order; a wrong unit; a number whose zeros were dropped |
| An earlier fit or piece has not recorded how it read its values | R16, R38, R39 | Other values, or the other clock |
| The store cannot serve the request | R20, R33 | It is full; it may be an old image |
| The input states its intent | R5 | Two decimal partitions of a Delta table are one `float64` |

The first five kinds are right to refuse, since their other history would give a wrong answer. R5 is a bug. A block's id has the rounded partition value, so an exact value would change the ids of committed
blocks, or need a second kind of id. It takes values that agree in 16 digits, and no fix was built. Its strict xfail test is `test_decimal_partitions_with_one_float64_are_two_levels`.
