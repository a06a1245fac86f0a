# Where a fast path repeats the plain one

Release 0.6.0 certified fits that were up to 1,896 standard errors off, because the certificate trusts the sums. This entry lists every place where the segments,
the fused kernel or the stored sums compute something that the plain path also computes, with the reason why the two agree.

## The options for a sparse condition

A segment's slots stand for all rows, with zeros in the sparse columns. Each row of the sparse table is added, and subtracted again as a *cleared row*.

| Option | Why not |
|---|---|
| Equal placeholders for a null in the slots and in the sparse table | It mends nulls, but not `log(0)`, a negative exposure or an unknown label. Placeholders also pass through expressions |
| Refuse every sparse column outside the response | `where = "claim_count < 5"` would read the files for ever, since a response must stay sparse |
| **Validate the cleared rows, and pack the rows again** | Chosen. A valid row has one value in both copies. The next job finds the column outside the sparse table, and subtracts nothing for it |

## The list

"Fixed" links to a bug. Every fallback ends in the plain kernel on the segment's rows, or in the files.

| Place | Why it agrees |
|---|---|
| Cleared rows in `SegmentAccumulator` | [Fixed](bugs/segments/invalid-cleared-rows.md): they are validated, the result must be finite, and no positive sum may lose more than half |
| Differences from a zero response | The cleared rows are the model's own rows, with only another response. [Fixed](bugs/segments/null-response-in-small-parts.md) for a null default |
| A gradient without a Hessian | Fixed: it is computed with the Hessian and its test. Only differences with the log, identity or logit link are exempt. Their subtracted score is of the order of the mean, which the plain kernel subtracts from each response too |
| `excludes_slots`, `is_zero`, `find_required_names` | They evaluate the defaults with the `Encoder`. A null counts as zero, since binding refuses a selected row with one |
| Conditions, weights and exposures of the entries, as weights of histories | They come from the `Encoder`, and the loss of a zero response is linear in them. The slots of an excluded entry are masked, not multiplied |
| Offsets, effects of periods and the null intercept as factors | [Fixed](bugs/segments/separately-limited-predictor.md): only up to a magnitude of 64 |
| Lists of exposures and offsets, for other losses | Each item goes through the family's row function with its whole predictor |
| Levels, bands, conditions and look-ups | Never traced. The `Encoder` evaluates a table by code, or a chunk of slots |
| Tables by code | A code without a selected slot has a zero weight. [Fixed](bugs/segments/excluded-sentinel.md) for values whose products overflow. A selected slot with an invalid code gives NaN, and so the fallback |
| Arithmetic, `sqrt`, `minimum`, `maximum` and polynomials | The same IEEE operations in the same order, without a fused multiply-add. Fixed: negation keeps the sign of zero |
| `x ** 3` | A tester's lead, and no bug: the `Encoder` also multiplies from the left for the exponents 2 to 8 |
| The logarithm, and splines | [Fixed](bugs/segments/approximate-logarithm.md): an approximate value selects nothing. Both kernels choose a piece by `<` on the same bits |
| A column that the kernel loads directly | Only if its type in the model returns the stored array itself. Each conversion of numbers returns a new array, whatever the values |
| The row functions | One source, traced or run. The traced `exp` and `log` err by less than 10⁻¹⁵ |
| Cached plans and computed columns | Their keys have the design, the selection and the column types. Fixed: the family too, which some passes replace |
| Robust errors as Poisson means | [Fixed](bugs/segments/separately-limited-predictor.md) for the squared exposure. Only the response may be sparse, and the subtraction has its test |
| The expected total, and the likelihood | The same kernel without a response. The claims are added from the sparse table, and nothing is subtracted |
| Level totals, moments and quantiles (`MergedRowsRequest`) | Only the response may be sparse. Fixed: its cleared rows are validated, and a result that is not finite is computed from the files |
| The validation, from a column's distinct values or extremes | Extremes serve only monotonic functions, and a NaN is among them. Any error is decided by the files |
| The pilot's sample and exact score | They only choose the first estimate. [Fixed](bugs/segments/nan-in-unused-column.md) for a NaN. A refused subtraction counts as an overflow |
| Joined columns of the sparse table | Lossless. [Fixed](bugs/segments/unsigned-amounts.md) for `uint64` |
| A delivery's totals by entry | Each row is validated. Fixed: the exposure is a separate factor only within e^±64 |
| Stored sums of strata | A shift is exact algebra for Poisson, and limited to 12. Their keys have the basis, the validation, the zone rules and a digest of the code |
| Strata of a segment | The validation comes first, and refuses a sparse input unless it excludes all slots |
| Late claims that keep a segment's slots | A 128-bit digest of all other decoded columns must be equal |
| Rate changes from a Hessian | [Fixed](bugs/refits/changed-missing-label.md): every field of a factor is compared |

**Not solved.** NumPy's logarithm may differ in its last bit between processors. If workers, or a worker and `predict`, run on different kinds of
processor, a value on a jump of `bs(log(x))` could fall into different pieces. Only one kind was available, so that was not tested.

## What it costs
