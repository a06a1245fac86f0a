# The fused kernel over segments

## Problem

A round of 0.5.0 took 6 to 9 ns per independent row. Its loop over cells handled only main effects and at most 6 variables, so a
spline, or a slope by level, took the plain kernel. [Segments](packed-segments.md) serve every formula, so their kernel must too:
every family and link, interactions, splines, `where`, offsets, weights and periods, in float64, with a proof of its rounding.

Figures are thread CPU time on an AMD EPYC (Zen 5) at load averages of 15 to 65, from `benchmarks/fused_kernel.py` or from variants of
one process that alternated 7 to 25 times. The load changes absolute times by up to 1.5 times, so the ratios are medians of pairs,
which repeat to about 4%. Each book has 50 million rows and the main formula:

| Book | Slots, millions | Cells per slot | A slot's columns |
|---|---|---|---|
| Monthly | 7.2 | 0.54 | 4 floats, 3 history codes |
| Independent | 50 | 0.47 to 0.52 | 5 floats |
| freMTPL2freq, resampled | 50 | 0.03 | 3 small integers, 2 dictionaries |

## Design

A kernel is emitted with llvmlite for a *shape*: the family, the types of the columns, the arithmetic on them and the groups' variables.
Levels, knots, centres and the order of the terms are arguments, so most new formulas find their kernel. A compilation takes 40 to 60 ms
for the main formula, and 70 to 130 ms with splines or another family. The object file is cached on disk, and loads in 3 ms. Fifty
frequency models of one book share one kernel. Severity models read only the sparse table, and compile nothing.

| Choice | Reason |
|---|---|
| The family's row function is traced, with a literal zero as the response | Each loss exists once. Folding `0 * x` removes the logarithms that only claims need |
| Poisson and Tweedie zeros sum one term | The other four are constant multiples of it, which the row function supplies. So the exposure, the offset and `where` on a period all become the weight of a history |
| A term is a parameter and a value for each code of a group, times at most one variable | One mechanism covers factors, slopes by level, any function of a cell's columns, and splines of a small integer. An interaction across groups, or a factor outside the cells, gets a group whose code is a sum of look-ups |
| The ordinary `Encoder` fills those tables | Labels, types and operators have no second implementation |
| Only smooth arithmetic and splines are emitted | Comparisons and `cut` have rules for float32 constants. The `Encoder` computes them for chunks of 262,144 slots, for 1.5 to 3 ns per slot |
| An unknown label has the effect NaN | A slot that `where` excludes may have one. If a counted slot has, the reader's rows repeat the part and report the error |
| The classes of a period are a vector of weights | One pass serves `C(year)`, `C(month)` or a trend. Only an interaction with the period takes a pass for each class |

**Claims are a difference.** The slots stand for all rows as zeros, so late claims leave them unchanged. The plain kernel adds each
claim's terms less those of a zero. That can cancel: as a zero, a well predicted binomial event has a Pearson term of up to e³⁰⁰.
I considered reporting the subtracted magnitudes to the coordinator, but they cannot restore lost digits. So the worker checks that
the slots' sums are at most twice the result, and otherwise reads the files. With that check, the [bound](../docs/method.md#rounding)
is 8 times the plain kernel's, or 1.6 × 10⁻¹¹. A larger limit on the addends would have saved the flushes of the table of pairs, which
are 5% of a round, but its bound of 9 × 10⁻¹¹ would have sent more collinear models to precise sums.

## What each change gains

Each figure is the time with the change over the time without it, for a round. Those of the first two and the last three rows are from
separate runs, so they are accurate to about a quarter.

| Change | Monthly | Independent | freMTPL2freq |
|---|---|---|---|
| The fused kernel, against the plain one with one row for each slot | 0.12 | 0.10 | 0.10 |
| That plain pass, against one on the reader's rows, which have one for each exposure | 0.43 | | |
| Short loops over a tile of 256 slots, instead of one loop (commit 1ce0cf4b) | 0.78 | 0.69 | 0.96 |
| Prefetching the floats | 0.91 | 0.93 | |
| Prefetching the codes too | 0.97 | 0.96 | |
| Two splines: coefficients from register permutations, instead of a vector for each slot | 0.81 | 0.91 | |
| Binomial: the loss in a loop of its own, four vectors at once | 0.88 | 0.88 | 0.79 |
| Negative binomial: lists of a slot's exposures, instead of the reader's rows | 0.21 | | |
| Binomial with `C(month)`: a loop over the classes, instead of the reader's rows | 0.29 | | |
| The claims in one pass of differences, instead of two passes | 0.92 | | |

One loop kept 16 sums and 18 constants in 32 registers, and each slice waited for a chain from the look-up through `exp` to the tables.

| ns per slot of the monthly book, in the kernel, at a load average of about 40 | Round | Score alone | Round with AVX2 |
|---|---|---|---|
| Poisson | 6.0 to 6.3 | 4.3 | 7.5 |
| Binomial | 7.0 to 7.2 | 3.6 to 4.5 | 9.8 |
| Two splines of floats, with 6 columns each | 13.3 to 14.1 | 8.4 to 9.5 | 27.1 |
| `C(month)`, with 24 classes | 34 | 16 | |
| Negative binomial with an exposure | 25 | 9.2 | |

## Whole fits

`dense_workers.py` on one core, at commit 41af6eeb: medians (worst) of six fits in three runs, in the worker's core-seconds. The runs of
50 million rows alternated with 0.5.0. Its figures at 400 million are from one separate run. One fit with splines was recomputed
for each book, and the deviances of the others equal it to 11 digits. Every other fit was checked.

| Case | Rows | 0.5.0 | Now | Ratio | Required |
|---|---|---|---|---|---|
| A new formula | 400 million, monthly | 30.5 | 0.81 (1.01) | 38 | 15 |
| … with the year | 400 million, monthly | 34.9 | 0.95 (1.08) | 37 | 15 |
| A new formula | 50 million, monthly | 0.24 | 0.17 (0.20) | **1.37** | 1.5 |
| | 50 million, independent | 0.64 | 0.50 (0.77) | **1.28** | 1.7 |
| Two splines of floats | Monthly | 3.54 | 0.34 (0.37) | 10.5 | 3 |
| | Independent | 5.63 | 1.37 (1.84) | 4.1 | 3 |
| Binomial | Monthly | 1.03 | 0.20 (0.23) | 5.1 | 5 |
| | Independent | 0.81 | 0.57 (0.58) | **1.43** | 5 |

With the idle work that follows a fit in 0.5.0, the two ratios of 50 million rows are 8.6 and 3.9. A round is 1.5 to 2 times as fast as
0.5.0's, but a fit has two, where 0.5.0 has a score and one; see [a cheaper first round](#what-failed).

**A worker with several cores is slower than in 0.5.0** on those 50 million monthly rows. `main_job.py --workers 1 --cores 3` at commit
4944bdaf gave 0.33 core-seconds against 0.30 for a loaded fit, and 0.33 against 0.27 among 20 clients (medians of three alternating runs).
0.5.0 then also idles for 4 and 12 core-seconds. Each core probably repeats the sample and the plan for a smaller part; that was not profiled.

A loaded fit of 20 million independent rows on two cores took 0.23 s through Python and 0.29 s through the command. glum 3.4.1 took
19.6 s in float64 with its tuned settings, which is 85 and 68 times as long. In float32 it took 24.6 s, and missed by 92 standard errors.

## The remaining distance

A round costs about 1.8 ns per slot and 5 ns per cell. During these runs a matrix product reached 23 multiply-adds per ns, against 45
on a quiet core. A slot needs 26 at the least, and the kernel has 47, mostly because its `exp` is accurate to 10⁻¹⁵.

| Book | Round, ns per slot, in a typical run | Share of the roofline at 26 operations: on this loaded core; on a quiet one | At the kernel's 47, loaded |
|---|---|---|---|
| freMTPL2freq | 2.5 | 45%; 23% | 80% |
| Independent | 4.1 | 28%; 14% | 50% |
| Monthly | 5.2 | 22%; 11% | 39% |

Memory is not the limit: reading the same 8,192 slots again saves 3% to 16%. Omitting a step bounds what it could gain:

| Omitted step | Monthly | Independent |
|---|---|---|
| The updates of the tables | 35% | 35% |
| … only the table of pairs | 10% to 18% | 13% to 20% |
| The look-ups of the histories | 21% | |
| `exp` | 7% | 8% |
| The flushes between partitions | 9% | 9% |

So the next gain is fewer cells per slot, which needs parts that divide the partitions instead of the files.

## A second look at the instructions

Sampling the instruction pointer put 60% of a monthly round into the loop of the loss, whose 24 codes of histories were spilled to the stack, and 16% into the table of pairs.
These are ratios of a round's time, as medians of 15 alternating passes in one process. The monthly book has 7.2 million slots and the independent one 25.

| Change | Monthly | Independent | Verdict |
|---|---|---|---|
| The histories are looked up one array at a time | 0.96 | 1.00 | Kept |
| `exp` from a table of 16 in two registers, a series of degree 7 and `vscalefpd`, with AVX-512 | 0.90 | 0.95 | Kept |
| Both | 0.92 to 0.94 | 0.95 | |
| … and no flush of the table of both inner groups | 0.89 | 0.92 | Kept, as a count of its own: a call adds to one of its rows only once for each piece of a cell |
| … and a prefetch 1,536 slots ahead instead of 512 | 0.81 | 0.86 | Kept, at 1,024 |
| The first three and a prefetch of the table of pairs | 0.87 | 0.91 | No gain |
| The first three without that table | 0.73 | 0.75 | A bound |
| The first three without memory traffic for the floats | 0.83 | 0.86 | A bound |
| The first two, and loops of their own for the weights and for `exp` | 0.89 to 0.97 | 0.96 to 1.06 | No gain, although the samples pile up in the chain of `exp` |

A round now takes about 4.5 ns per monthly slot and 3.1 per independent one on a loaded core, or 25% and 36% of the roofline above. The rest is look-ups and updates, which
are scalar: 24 and 16 for each vector of slots and of cells, and 24 additions to memory.

## What failed

| Attempt | Result |
|---|---|
| Gather instructions | 9% slower than scalar loads |
| The Poisson loss in a loop of its own, with 1 to 8 vectors | 0.97 to 1.10 |
| `exp` of degree 10, Horner's scheme, or variables without their scale | At most 3% |
| One division fewer in the binomial and negative binomial losses | At most 2%: the chain from `exp` to `log` is the limit |
| Prefetching the table of pairs, huge pages for it, or non-temporal prefetches of the columns | None. A table of 8 KB instead of 516 would gain only 6% |
| Rows of 4 and 1 floats in a group's table, instead of 8 | None |
| Tiles of 64, 128 or 512 slots | Within 6% |
| Moving only one column of a table after each partition | None; it stayed because it is shorter |

**A cheaper first round.** On one worker a fit takes two whole rounds. A score alone costs 55% of one on independent rows, but its step
needs a Hessian within about 2%. With a forced score, the second round's bound on the standard errors was:

| Sampled rows | 2¹⁶ | 2¹⁷ | 2¹⁸ | 390,000 |
|---|---|---|---|---|
| Independent | 1.3% | 0.6% | 0.9% | 0.1% |
| Monthly | 1.8% | 0.6% | 0.3% | 0.2% |
| freMTPL2freq | 19% | 2.2% | 0.6% | 0.2% |

The limit is 1%. Only the last sample has a margin, and its summary costs 45 to 70 ms more, so a fit of independent rows would gain 7%. A Hessian
from every eighth step of the part would gain 9% on paper. Neither was built. With many workers the pooled sample suffices, and the score is used.
At this size the forecast allows a thinned score of no fewer than 43% to 70% of the rows, so segments always give the exact one.
