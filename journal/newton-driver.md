# One Newton driver

**Problem.** Five loops iterated Newton's method, each with its own step type, overshoot test and failure rule: the
rounds of a fit, the refinement on the sample, the penalized pilot, the refit from stored sums, and the descent of
submodels, which four functions drove. Six requests returned nearly the same sums. A fix to one loop missed the
others: the refit had no overshoot test, and only the penalized pilot could return NaN.

## Options

| Option | Outcome |
|---|---|
| One loop with a flag for each caller | Not built. The rounds alone need the null model, recentring and separation, so most branches would serve one caller |
| A subclass of the iteration for each caller, with its own next estimate and retreat | Not built. It keeps five policies, under one `for` |
| **A source may answer at a nearby estimate** | Chosen |

The callers differed less than their code. Each had a way to improve or cheapen the requested estimate: the best
intercept, the best of several tail lengths, the projection on a stored basis, a neighbour's round along a path. With
that in the source, the overshoot test, the retreat, the step, the stall count and the round limit are written once.
Only the source of all rows has a line search. For 120 fits of a path, a search for each would be 120 exchanges, so the
other sources backtrack.

The partial score and the score round are single steps, not loops. They share one function.

**One request.** A query is an estimate, a set of rows (folds, a run or the sample) and whether it needs the Hessian.
A round is one query, a score round two, a partial score three, and a line search eight. The line search now returns
gradients instead of slopes, which is p times more bytes, and less than one Hessian above 16 parameters.

**Typed flow.** `FitContext` held the sample's summary, so the refit fabricated one of zeros. `Objective` has only what a
step needs, and the summary goes only to the pilot. It is still passed whole, in about 55 signatures. The binding takes
the function that runs its exchanges, so the refit no longer drives a generator by hand.

Whether a task is divisible now depends on the request's fields, so the worker's parent decodes the request, once.

## Results

| Against 0.3.0 | Before | After |
|---|---|---|
| Study, 530 of the 683 replicates of `--replicates 2`: rounds from the default pilot, 521 fits | 1.676 | 1.676; no fit differs |
| The same from the other pilots, 6,196 fits | 2.006 | 2.006; no fit differs |
| Heavy tails, 270 fits: over two reads; exchanges on the sample | 5; 2.41 | 5; 2.41 |
| Exchanges of folds, a lasso, a path, credibility and `terms` on a third of freMTPL2freq | | The same |
| `main_job.py`, medians of three alternating runs, command: cold; loaded | 0.478 s; 0.265 | 0.431; 0.231 |
| The same from Python | 0.378; 0.178 | 0.398; 0.189 |

The timings are of commit fdc93b5, which also has the schema and the shorter start of the command. At 9b9c22c, three
alternating runs from Python gave 0.237 s cold against 0.408, and 0.167 s loaded against 0.159.

A wrong guess: the sample's loop stopped at its first overshoot and now backtracks, and folds now take adjusted steps.
Both were expected to change some counts, and changed none.

The source shrank by only 63 lines. A review had estimated 2,400 for all of the restructuring, and its six commits
together removed 41: the mechanisms did one job each, but shared little text.
