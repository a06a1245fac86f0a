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
| The sums of the merged rows outlive late claims, and a delivery's totals follow from its parts | The same | 31 to 43 | 19 to 20 |
| A start with equal columns is not solved for, and coefficient transforms are cached | A refit's program in the coordinator, in ms | 27 | 20 |

Late claims replace only a segment's sparse table. A worker therefore keeps the sums of the merged rows without their claims, under the checksum of the main buffer,
and adds the claims each night. Such a segment has new blocks beside others, so their totals under the previous fit come from `new_parts`, and not from the round.

The rest of the coordinator's 40 ms for each model is spread over checksums, verification, loading the saved fit and writes to the store. None exceeds a fifth.

## Result

| With idle work | One model | 50 models |
|---|---|---|
| First fits | 1.7 to 1.9 | 31 |
| A night of 2% | 3.0 to 5.3 | 19 to 20 |

## Stored sums stay

With `supports_stored_sums` turned off, two nights of one model took 4.9 and 5.0 with idle work, in one run. With stored sums, the first night took 3.0 to 3.9. The second took 3.3 to 5.3.
They gain over 10% in most nights, and more in a night that restates no file.

## Options that lost

| Option | Why |
|---|---|
| Strata for rare levels within a segment | Their rows are spread over all merged rows, so only the plain kernel could sum them. A basis of merged rows has strata only for unknown labels and the last periods |
| Subtracting a removed file's sums | It costs a pass over the same merged rows as summing those that remain |
| A basis at the predicted estimate | A peril has 80,000 claims, so a night's move is noise |

## Why not three times one model's night

That noise moves each frequency model too far for its basis, so each needs one pass over the merged rows in almost every night. Those 25 passes alone take about 10.
One pass for several models would share the reading of the codes, but not the exponentials or the Hessians. It is not built.
