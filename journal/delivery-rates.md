# Each delivery's own change of the rates

## Problem

A result after several deliveries had the totals of each, but only one root mean square change. So [the rules of holds](holds-of-datasets.md) had to guess whose it was.
Six expected failures showed both errors: a faulty night behind another cause got no hold, and a correct night beside a faulty one kept a hold.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
|---|---|
| Run the snapshot after the revert, before the next night | That snapshot can already have a large night, and a backlog has no snapshots |
| Refit the kept files with each delivery's | It takes a whole refit for each delivery. If another delivery has rewritten the kept files, the fit has only a small night's rows, and its noise breaks the limit |
| Project each delivery's residuals on the observed change | A larger fault sets that direction, and an update of the model has none |
| One Newton step from the previous estimate, with the delivery's gradient | Chosen |

The previous fit's gradient over its own rows is zero, or that of its penalty. So the gradient of the kept rows is minus that of the removed ones, and a removal is measured without its files.

The other deliveries are cleared only if their figures add up to at most the limit, since that sum bounds their joint change. No threshold was added.

## Accuracy

The models of `tests/programs/refit/test_delivery_rates.py`, with 80,000 fitted rows. The faulty night has 12,000 rows without the claims of one area, and the correct one 30,000.
Each cell has the step's figure, and then that of a real refit with only that night.

| Model | Faulty | Correct |
|---|---|---|
| Poisson | 3.98%, 4.00% | 0.60%, 0.60% |
| Without an intercept | 3.76%, 3.99% | 0.27%, 0.27% |
| With a stated credibility | 2.92%, 2.90% | 1.22%, 1.22% |
| With estimated credibility and a smooth term | 3.96%, 3.99% | 0.32%, 0.32% |
| Negative binomial | 3.96%, 3.96% | 0.39%, 0.39% |
| Tweedie | 4.05%, 3.97% | 0.43%, 0.44% |
| Gaussian | 3.79%, 3.78% | 0.44%, 0.44% |
| Binomial | 3.85%, 4.01% | 0.34%, 0.34% |

## Cost

A night with one delivery and an unchanged model has no further exchange, and neither has a backlog within its limits. Otherwise there is one exchange over all rows, one over the new rows,
and one over each delivery's. Without a log link and an intercept, each delivery takes another over all rows. These were counted, and not timed at full size.

`benchmarks/false_holds.py` gave the same counts as [before](holds-of-datasets.md#false-holds): no false hold in 222 runs without a fault, none in 169 with reverts, and 21 in 174 with corrections.

## Every model

The first version had no figure for a model with `alpha`, constraints, fused levels or wide factors, for several removals, or after an update of the response, the weights or `where`.
A missing figure counted as 0, and a new month was scored as the latest one, which diluted its change.

| Case | Now |
|---|---|
| Kinks and constraints | The fit's own solver takes two steps, with and without the delivery's gradient, and the figure is their difference. So nobody needs to know the subgradient at the previous estimate. `alpha` grows with the rows, as in a refit |
| Wide factors | Conjugate gradients on the dense terms and one factor's levels. Two factors take a step each, without their cross table, so the dense change counts twice |
| A new month | The step uses the levels of the present rows |
| An update | The earlier model is bound to the present rows, in [optional exchanges](diluted-deliveries.md#the-design), which cannot refuse the job |
| Several removals | The removed files are read. The total of the unread ones is known, so one of them is exact. Of several, each has the larger change of having made all of them or none. A null for those was tried first, and held each correct restatement of a producer that overwrites its files |
| A restatement of a restatement | No id shows which removed file a new one replaces, so such a chain has one joint figure |
| A backlog | Each delivery's record lists its removals |

In `test_delivery_rates.py`, each of these figures is within 20% of a real refit with only that delivery. One that is still missing is null, and holds its delivery.
Two unread removals whose effects cancel exactly still hide each other, since no component has their rows.
