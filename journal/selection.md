# Term tests, cross-validation and penalty paths

## Problem

Selection needs many fits of related models: 15 dropped terms, 5 folds, or 120 fits for a 20-point
path. As separate jobs, each would bind, sample and run a pilot again. The targets were 20 added terms
for five fits, five folds for three fits, and a lasso path 20 times as fast as glum.

## Design

Every submodel keeps the fit's design, so one request carries many estimates and one layout serves
all. A dropped term is a subspace of the working parameters, a fold is a subset of the rows, and a
path point is a penalty. `Descent` is the Newton iteration of one of them, and the caller batches the
rounds. One formula bounds the deviance of any rows at the exact estimate, training or held out.

- **Not `run_rounds` in lockstep.** Its line searches, null model and separation checks are exchanges
  of other kinds, which would not share passes. Backtracking needs only rounds.
- **Added terms** are appended at zero to one design, in groups of about the model's size: a pass
  costs about the square of its terms, which makes that size the cheapest (derived, not tuned). The
  rank of each Schur complement gives the degrees of freedom, so overlapping candidates need no rule.
- **`--add` does not also drop.** Dropping 15 terms costs about five fits by itself.
- **Folds** by `hash % K` alone would leave folds empty for a column of fold numbers, and with the
  default seed would coincide with a holdout by `hash(policy_id) % 5`. Hence the dealt values and the
  seed.
- **Fold tolerance** is ten times the fit's. No coefficient of a fold is reported, and the held-out
  deviance has its own bound.

## What was tried

20 million rows, 60 parameters, 8 cores, load average 15 to 37, medians of three runs.

| Version | Fit, s | 5 folds, s | Lasso path, s |
|---|---|---|---|
| Folds selected by row indices; key probed in all rows | 0.220 | 0.780 | 11.2 |
| Counting sort, probe of 4,096 rows, rounds shared along the path | 0.227 | 0.792 | 7.6 |

The covariates' units in the benchmark were corrected between these runs, so the path's gain is not
that of sharing alone. In one process, the probe fell from 8.8 to 0.3 ns per row. The counting sort
first seemed to gain nothing (20 ns per row for gathers and for scatters): the time was page faults,
which the worker's allocator settings avoid. With those settings the scatters take 9 ns. The gathers
were not timed under them, and end to end the folds did not get faster.

One round does not certify five folds at this size, since a level with 100 claims moves by 5%, and a
second full round costs five passes. An unpenalized fold now gets a round of scores alone, with the
first round's Hessian: after the correction d, the score is at most ‖d‖(eᵃ − 1). The two passes over
the folds fell from 0.56–0.59 s to 0.38 s, at another load and not in alternating runs; the plain fit
fell from 0.23 to 0.17 s between the same runs, so part of that gain is not this change's.

Five folds then cost 2.5 fits as a command, but 3.5 in Python, which misses the target. Still open:
summing the fit's own last round by fold would save a pass, each pass partitions the rows again, and
penalized folds could use the round of scores too.

glum took 77.5 s for the path on 1 million rows, against 1.17 s, with the same alphas and held-out
deviances within 1.2 of 285,000. On 20 million rows it was stopped after 11 minutes and 45 minutes of
CPU time, against 7.6 to 9.4 s. It had a dense float64 matrix and a gradient tolerance of 1e-4. Runs
with a categorical or a float32 matrix did not finish 1 million rows in 70 s, though their threads
spun while waiting on a busy machine.

## Failures

- Dropping the fold factor from partitioned batches broke lowered splines, whose factors follow the
  design's. Only batches above 16,384 rows showed it.
- R 4.2.2's `add1(test = "Rao")` gave 0 for every term of a model with an offset, so the reference is
  the rate weighted by exposure.
- The parser accepted `a) or (b`, which would have changed the meaning of `not (…)` in a holdout.
- glum's ridge path ends above the best `alpha` on freMTPL2. The path was kept, and the output says
  when its last point is chosen.
