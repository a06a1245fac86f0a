# A refit's exchanges, and the cost of a night of 50 models

## Problem

On [100 machines](where-time-goes.md#the-fourth-table) a night of one Poisson model had two exchanges after its round, and a night of 25 frequency and 25 severity models took 57 s.
Each gamma refit had six or seven exchanges, so that night had at least 175.

## Method

The figures are CPU seconds of one worker with 400 million policy-months and of its leader, on a shared AMD EPYC virtual machine. Equal runs differed by up to 40% with the load of others.

One worker has 80,000 claims for each peril, and 100 workers have 8 million. A night then moves the predictors a tenth as far, and the first round certifies. To measure that case on one worker,
the timed builds had **ten times the limits of the certificate**, and their runs did not verify the results. The other case is [below](#why-every-model-renewed-its-basis).

## A Poisson night already had one exchange

Neither restated files nor their number caused the two exchanges. The 100 machines ran commit 186c2a08, and 95a340fe joined the delivery's totals to the round eight minutes later.

`test_night_exchanges.py` now counts them on three workers with two replicas. Each night has 270 new files and 270 with late claims, which is more than have a total of their own.
Its function also ran for 30 nights, with restarts of all nodes before the third, the tenth and the thirtieth.

| Between nights | Refits with one exchange |
|---|---|
| 6 s of idle time | 60 of 60 |
| None | 55 of 60. In five, a worker had not yet [prepared the next basis](idle-sums.md#adopting-a-basis) |

These still add exchanges: a broken limit, an unusual file among over 512, `mean_bounds`, a binding pass such as `level_totals`, and a step that the first round cannot certify.
The first 120 nights of `nightly.py simulated_year` have 1.2 rounds on average.

## One exchange for a gamma refit

The first round is sent with the previous design and estimate, before the rows are validated. Its task runs the validation, the delivery's totals, the round, the likelihood and one more sum, on rows that it encodes once.

| Former exchange | Now |
|---|---|
| `levels` | It runs first in the task, and alone reports errors. If the binding then differs in more than its ranges, the sums are discarded and the general path follows |
| `summary` | Omitted. The totals that set scales are known, and a certificate proves that the estimate exists. A step without one also takes the general path |
| `likelihood` | Its grid is centred on the previous dispersion, and twice as wide |
| `rate_change` | Each round returns Σ wμxxᵀ. The first has the previous fit's total exactly, and the last gives the new total to second order |
| `new_parts` | As in a Poisson round |

A certified step moves no predictor by more than 0.007, and the expansion requires 0.01. So the fitted total errs by under 2·10⁻⁷, and the root mean square change by under 0.5% of itself.
If that change is within 1% of its limit or above it, the exact exchange decides. A night that adds a level still pays for the first task's round.

Other families keep the general path. They read all rows, so a second information matrix in every round would cost more than the exchanges that it saves.

## Each change

| Change | Measure | Before | After |
|---|---|---|---|
| One exchange for a gamma refit | Exchanges of a night of 50 models | 175 | 50 |
| | A night of 25 gamma models, with its commit: the worker; the leader | 8.0; 2.8 | 6.8; 1.9 |
| One kernel for a delivery's totals, instead of arrays of predictors and means | One model's pass over 7.8 million rows, ms, best of 15 | 104 | 66 |
| Only the unusual runs of files get a likelihood interval. Results are packed without generators, and files are sorted once for each suffix | A Poisson refit's program for 952 files, ms, best of 30 | 27 | 17 |
| The bound on the standard errors asks for a new basis at half of its limit, not at a quarter | The idle work after the second night | 11.5 | 1.3 |

The drift bound is quadratic in the step, and that of the standard errors is linear. So a quarter of the first and a half of the second mean the same displacement. In the simulated year
the drift decides, and its passes stay the same: 27 in 120 nights at 40 billion rows, and 8 at 800 million. The last row has only two nights, so it does not show the lasting rate of renewals.

All four together, as median (worst) of three alternating runs of one commit with and without them:

| A night of 50 models | The worker | Its idle work | The leader | Seconds |
|---|---|---|---|---|
| The first, before | 13.4 (13.7) | 1.7 | 3.7 (3.9) | 14.6 |
| After | 9.3 (9.8) | 0.6 | 2.5 (2.9) | 9.8 |
| The second, before | 14.9 (16.0) | 11.5 | 4.0 (4.1) | 16.7 |
| After | 10.5 (12.1) | 1.3 | 2.9 (3.3) | 11.0 |

In one pair of those runs, the coefficients differed by at most 0.006 standard errors, and the gamma models' rate changes by 5·10⁻⁹.
With the real limits, `dense_workers.py --cases models-night` checked 30 fits of five perils on 20 million rows against pooled fits. The largest drift was 2·10⁻⁸.

A night that restates 80% of the files took 58 core-seconds with one model, against 74 in 0.6.0, in one run each under a profiler. With a frequency and a severity model it took 50 with these changes and 66 without,
which is within the noise. About 7 of them are one frequency model's totals for each file, and every further model repeats those.

## Why every model renewed its basis

With 80,000 claims, the second night's step had these bounds over the 25 frequency models:

| | Smallest | Median | Largest | Limit |
|---|---|---|---|---|
| The largest change of a predictor, without the intercept | 0.023 | 0.032 | 0.072 | 0.02 |
| The drift | 0.006 | 0.009 | 0.025 | 0.01 |

So the 1% bound on the standard errors failed for every model, and the drift bound for under half. None of these remedies was built:

| Option | Why not |
|---|---|
| A pass for the score alone | It repairs only the drift |
| A bound from the rows' extremes, or from leverages | The first needs a pass. The second is the step's length times the largest row norm, which a level with 40 claims makes larger than the present bound |
| Any bound that is twice as tight | The drift would still need a new basis after almost every night, so the passes would only move to idle time |

The main job has a hundred times the claims, where this should not occur. A real cluster has yet to confirm that.

## What stands in the way

A profile of the worker, before the commit's decoding became faster, has no large remainder:

| Part | Share |
|---|---|
| The commit: hashes, late claims and packing | 19% |
| 25 passes of the delivery's kernel, at 5 ns for each row | 11% |
| 25 fused rounds over the new rows | 12% |
| The frequency models' claims, validation and stored sums | 10% |
| Magnitudes of columns, and decoding each peril's response | 6% |
| The severity models | 13% |
| The event loop and other threads | 29% of the samples, which include waits. The loop's own clock shows 7% |

| Option | Why it was not built |
|---|---|
| Sharing the columns' magnitudes among a run's models | It saves about 3% |
| A severity model's totals of restated files from the table of claims | About 2% |
| One pass, or one message, for several models | It needs jobs that wait for each other. The models share only the decoding of codes, so I estimate a gain of 10 to 15% on a worker |
| More than eight running jobs | One worker computed for 95% of the night. Eight jobs cover about 1.2 s of its work, so only a longer stall of another worker would leave it idle. That was not measured on many machines |
