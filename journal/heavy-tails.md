# Two rounds with a heavy-tailed column

## Problem

With a raw log-normal sum insured, overdispersion and workers that follow different models, 1.2
million rows took five rounds. The study gained 90 such settings (`list_heavy_tailed_settings`). On
one seed each, 26 finished within two reads of all rows, counting line searches; the worst took 16.

The formula is linear in the raw column and the truth in its logarithm. The fit then lets the largest
rows absorb the misfit: their predictor rises by 5 to 11, and they determine the coefficient. A sample
that misses them, or counts one of them k times, solves another problem. So does each local fit,
whose block has another maximum.

## Options

Tuning seeds. Reads are rounds plus line searches. Passes are the pilot's, in units of all rows.

| Pilot | Fits | Within two reads | Mean reads | Exchanges on the sample | Passes | CPU seconds |
|---|---|---|---|---|---|---|
| Local fits (before) | 90 | 26 | 4.57 | 1.13 | 3.2 | 0.76 |
| Newton steps on the pooled sample | 90 | 44 | 3.78 | 2.22 | 2.2 | 0.56 |
| ... and the tails kept whole | 90 | 88 | 2.02 | 2.22 | 2.4 | 0.37 |
| The same with other draws of the sample, and four times the bound on tail rows | 180 | 168 | 2.07 | 2.32 | 2.6 | 0.44 |
| ... and the first round's step corrected above a change of 0.5 | 180 | 177 | 2.02 | 2.47 | 2.6 | 0.44 |
| ... above 0.3 | 180 | 178 | 2.01 | 2.64 | 2.6 | 0.44 |

- **Several lengths in one exchange.** A plain Newton step overshoots the extreme row by 20 to 500,
  and returns by 1 per step. A line search would double the exchanges, and deviances of two exchanges
  are not comparable when each has its own quorum. So one exchange sums g, H and the deviance at about
  seven lengths. Only the heavy columns' part of the step is scaled. Lengths 2.5 apart instead of 1.5
  saved 0.9 passes and cost 0.14 exchanges; exchanges dominate on large data, so 1.5 stays.
- **A model of the extreme row**, solved on the coordinator, would need no candidates. It is wrong for
  polynomials and interactions, where one row is extreme in several columns. Not built.
- **More steps.** Stopping at a change of 0.2 instead of 0.6 cost 0.4 exchanges and saved no round.
- **More tail rows.** Four times the bound gave 178 of 180 against 179. The threshold is √k deviations.
- **The correction.** The first 88 of 90 was luck: other draws gave 83. The misses were not the
  pilot's. With a negative slope, or with the gamma family, the extreme row has no weight, and one
  standard error of the slope moves it by 10 or more. The certificate needs it within 0.02, and
  the second-order error of the first round's step is larger than that. The sample estimates that
  error well, since the round supplies the linear part. Workers keep such a fit's sample across rounds.
- **A certificate that ignores rows without weight** would remove the remaining misses. It needs a
  bound on the exposure and a new proof. Not built.

## When to use it

Reads per fit, with exchanges on the sample in brackets; 4 to 18 fits per line.

| Data | Local fits | Pooled sample |
|---|---|---|
| 1.2 million rows, logarithm's deviation 0.4 | 2.00 (1) | 2.00 (1.3) |
| ... 0.55, which reaches about 20 deviations | 2.00 (1) | 2.00 (1.4) |
| ... 0.75 | 2.50 (1) | 2.00 (1.8) |
| freMTPL2freq | 2.00 (1) | 2.00 (2) |
| 24,000 rows, 1.5 | 4.28 (1) | 1.11 (2.1) |
| 240,000 rows, 1.5 | 5.00 (1) | 1.17 (2.1) |

A column is heavy-tailed if it reaches 20 deviations. Below 400,000 rows the sample has every row, so
its steps are rounds in all but name; the total of exchanges and the CPU time (0.18 s against 0.27)
still fall. Penalized fits get the tail rows but keep their own steps.

## On a cluster

Four workers on a loaded machine, deviation 1.5, median of 7 alternating fits. `--order 1` runs local
fits on the sample with tails: 4 rounds and 0.167 s against 2 rounds and 0.117 s at 1.2 million rows,
and 4 rounds and 0.329 s against 2 and 0.172 s at 8 million.
