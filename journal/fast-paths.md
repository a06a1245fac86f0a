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

All figures are the worker's CPU time, the median (and the worst) of three alternating runs. The machine was shared, and equal runs differed by 20% or more,
so a change of 5% could not have been seen.

| `dense_workers.py --perils 2`: 400 million policy-months, core-seconds | 0.6.0 | Now |
|---|---|---|
| The first commit | 57 (61) | 56 (67) |
| The first fit | 1.66 (1.70) | 1.19 (1.35) |
| A new formula | 1.10 (1.40) | 0.93 (1.53) |
| The first night | 2.05 (2.13) | 1.70 (1.98) |
| The second night | 2.00 (2.42) | 1.86 (2.09) |

All 42 fits were within 0.0008 standard errors of the dense reference. A night with late claims in most files was not timed.

| `excluded_rows.py --rows 20e6`, core-seconds | All rows | `cancelled == 0` | Ratio | All rows | With `--nulls` | Ratio |
|---|---|---|---|---|---|---|
| The first commit and fit | 3.38 (3.44) | 5.92 (5.92) | 1.8 | 3.37 (5.18) | 8.38 (8.41) | 2.5 |
| The second fit | 0.14 (0.14) | 0.27 (0.32) | 1.9 | 0.15 (0.15) | 0.39 (0.46) | 2.6 |
| A later fit | 0.13 (0.17) | 0.15 (0.21) | 1.2 | 0.14 (0.17) | 0.17 (0.22) | 1.2 |
| The first night | 0.44 (0.45) | 0.51 (0.51) | 1.2 | 0.52 (0.59) | 0.60 (0.65) | 1.2 |
| The second night | 0.49 (0.57) | 0.60 (0.65) | 1.2 | 0.48 (0.49) | 0.75 (0.98) | 1.6 |

The aim was a ratio of 1.5. The first fit misses it, since it reads the files, and the worker then packs its rows again in 1.8 core-seconds. The second fit
is the first on the new segments. A first commit cannot tell `cancelled` from the count of a rare peril, which must stay sparse.
Storing such a column with the entries, like an exposure, would keep more rows merged. That was not tried.

A second measurement with `--nulls`, after the later fixes of the check of units, gave these core-seconds:

| Case | All rows | `cancelled == 0` | Ratio |
|---|---|---|---|
| The first commit and fit | 3.60 (3.60) | 7.86 (8.53) | 2.2 |
| The second fit | 0.13 (0.16) | 0.42 (0.48) | 3.2 |
| A later fit | 0.13 (0.16) | 0.15 (0.16) | 1.2 |
| The first night | 0.48 (0.50) | 0.52 (0.54) | 1.1 |
| The second night | 0.56 (0.58) | 0.69 (0.80) | 1.2 |

So the night's 1.6 did not repeat, and was probably noise. The two first fits still miss the aim, once for each such column. The second probably computes the
new segments' statistics and samples, which the first fit does without `where`. That was not profiled. The miss stays, since a first fit on the commit's segments would have to
subtract the cancelled rows, which is what gave wrong sums in 0.6.0. `test_first_fit_with_a_sparse_condition_reads_no_file` is expected to fail.

| One round on 500,000 slots, ns for each (the least of 11, median of three runs) | 0.6.0 | Now |
|---|---|---|
| `log(value)`, which is unchanged, and shows the noise | 7.5 | 8.2 |
| `bs(log(value), df=6)` | 12.3 | 13.0 |
| `minimum(log(value), 10)` | 7.2 | 7.2 |
| The offset `-0.31 * year`, with three years | 5.3 | 12.9 |
| The same in a round that also sums the null model, which the plain kernel takes | 5.3 | 115 |

## The differential test

`tests/programs/test_path_agreement.py` draws a model and its rows, with faults wherever the model does not read them. It compares a data frame, the files, segments
and two refits on each with a dense fit of the clean rows. CI runs 24 seeds and 15 fixed cases.

Of the seeds 1,000 to 2,999, 1,983 passed, and one was skipped since its clean rows are separated. The other 16 showed a mistake of the test: it measured the drift
in robust standard errors, whereas the bound is in model-based ones. They pass with that corrected.

Each fix was then removed alone. The seeds are those of an earlier form of the generator, which had no sampling and no dictionary-encoded integers.

| Removed | Failures among 120 seeds | Fixed cases that fail |
|---|---|---|
| The validation of cleared rows | 9 | `null in excluded rows`, `overridden exposure` |
| That, and the test for a finite difference | 15 | The same |
| The exact argument of a spline | 4 | `tied knots`, `steps` |
| The exact divisor | 3 | `logarithm of zero` |
| The limit on a separate factor | 7 | `large offset`, `large offset and effects`, `doubled offset` |
| That limit, only for effects and the null model | 4 | `large offset`, `large offset and effects` |
| The exposure in the offset, for robust errors | 1 | `squared exposure` |
| The comparison of whole factors | 9 | `missing label` |
| The extremes beside a NaN | 0 | `NaN in an unused column`, and five others |
| The `uint64` join | 0 | `unsigned amount` |
| The bound on a table's values, and the tests for finite sums | 0 | `sentinel` |

The cleared response, the null response and the cancelled gradient need rarer shapes. Each has a test in `programs/newton/test_segment_rounds.py` that fails without its fix.

## What 0.6.0 left behind

A worker empties its segments and stored sums when the digest of its code changes, and a saved reply has the protocol's version. A refit takes only a starting point,
knots and levels from a result, and no sum. That was tried on one cluster: 0.6.0 fitted and refitted eight wrong models on 1.2 million rows. After the upgrade,
with the same state directories, all 16 refits of those results passed `verify --recompute`.

On 0.6.0, `verify --recompute` failed for seven of the eight. It passed the Tweedie fit whose only fault was its `actual_over_expected`.
