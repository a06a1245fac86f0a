# Nights of 50 models

## Problem

A frequency and a severity model for each of 25 perils must be fitted on 400 million rows per core, and refitted every night. In release 0.5.0 each
frequency model's first fit cost at least 66 core-seconds there, with its idle work. On 50 million rows, the first fits of all 50 cost 188, and two nights 138 and 79.

Figures are worker core-seconds for the policy-months of `benchmarks/dense_workers.py`, on one core of a shared AMD EPYC virtual machine at load
averages of 20 to 70. Those of single changes are from one or two runs whose fits were not checked, and repeat to about 20%.

## Changes

| Change | Measure | Before | After |
|---|---|---|---|
| [Binding and samples from segments](segment-pilot.md), and a severity model that reads only the sparse table | A severity fit of 400 million rows | | 0.12 |
| Stored sums for each segment, from the fused kernel | Idle work after a fit of 50 and 400 million rows | 3.3 and 35 | 0.06 and 0.5 |
| A delivery's totals from its merged rows, passed on to each file through the histories | 8 million new rows | 0.40 to 0.64 | 0.115 |
| [A night is packed in its commit](segment-lifecycle.md#when-it-is-built) | A night of 50 models | 41 | 31 to 43 |
| The sums of the merged rows outlive late claims, and a delivery's totals follow from its parts | The same | 31 to 43 | 19 to 28 |
| A start with equal columns is not solved for, and coefficient transforms are cached | A refit's program in the coordinator, in ms | 27 | 20 |

Late claims replace only a segment's sparse table. A worker therefore keeps the sums of the merged rows without their claims, under the checksum of the main buffer,
and adds the claims each night. Such a segment has new blocks beside others, so their totals under the previous fit come from `new_parts`, and not from the round.

The rest of the coordinator's 40 ms for each model is spread over checksums, verification, loading the saved fit and writes to the store. None exceeds a fifth.

## Result

Three runs of `dense_workers.py --cases night models models-night` at commit 3ed42c06, as median (worst). All 459 fits were checked, and the largest drift was 0.00024.

| Case | One model | With idle work | 50 models | With idle work |
|---|---|---|---|---|
| First fits | 1.2 (1.4) | 1.7 (1.9) | 25 (26) | 33 (35) |
| The first night of 2% | 2.5 (2.6) | 3.9 (4.3) | 22 (28) | 22 (28) |
| The second | 2.7 (3.2) | 5.3 (5.3) | 26 (28) | 26 (28) |

A night of 50 models costs 5.7 and 5.0 times that of one, and 6.6 times in the worst run. Both then include the packing of the new rows, which is idle work
for one model. Without idle work the ratios are 9.1 and 9.9, and 11.8 in the worst run.

Three checked runs at commit daae5785 took 31 (32) for the first fits with idle work, and 19 (20) and 20 (23) for the nights. One model's nights took 2.9 with idle work and 1.8 without,
so the ratios were 6.6 and 7.1, or 10.4 and 11.7 without idle work.

Release 0.5.0 has no complete run of 50 models at this size. Its 25 frequency models alone would cost 114 + 24 × 66, or about 1,700, which is 51 times 33.

## Stored sums stay

With `supports_stored_sums` turned off, two nights of one model took 3.4 and 3.3 in one run, or 4.9 and 5.0 with idle work. So stored sums save 20 to 27% of the
job. With idle work they save 20% in the first night, and cost 7% in the second. Each of these nights restates files. One that only adds files reads no segment.

Two nights of 50 models took 51 and 56 without stored sums, in one run whose fits were not checked. So the sums halve those nights, for 9 of idle work after the first fits.

## Options that lost

| Option | Why |
|---|---|
| Strata for rare levels within a segment | Their rows are spread over all merged rows, so only the plain kernel could sum them. A basis of merged rows has strata only for unknown labels and the last periods |
| Subtracting a removed file's sums | It costs a pass over the same merged rows as summing those that remain |
| A basis at the predicted estimate | A peril has 80,000 claims, so a night's move is noise |

## Why not three times one model's night

That noise moves each frequency model too far for its basis, so each needs one pass over the merged rows in almost every night. Those 25 passes alone take about 10.
One pass for several models would share the reading of the codes, but not the exponentials or the Hessians. It is not built.
