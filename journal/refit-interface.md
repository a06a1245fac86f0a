# What a refit promises its user

The problem: a nightly `fit --design-from` refused every January's new year, needed its job to stay
in the store, and published a month without claims, which cut all rates by 12.6%, without a word.

## Levels

| Option | Outcome |
|---|---|
| Freeze all levels, as `--design-from` does | Rejected: a manual step for each new year or month, and for each period that leaves the window |
| Take all levels from the data, as `fit` does | Rejected: a misspelt region would get a coefficient and be published unattended |
| Add a label that is greater than all saved ones | Rejected: it accepts the sentinel 9999 and the region "Z", and refuses month 1 after month 12 |
| A marker in the formula | Rejected: saved fits of 0.2.0 have none |
| **Recognise time factors by their labels or their name** | Chosen. A wrong guess adds a level and says so, or refuses; neither gives a wrong estimate |

A chain of refits would lose a level for good after one night without its rows, since each refit
reads only its predecessor. `approved_levels` prevents that. Periods need no entry, so the list does
not grow with a rolling window.

## The change in the mean rate

| Option | Outcome |
|---|---|
| Claims over exposure, against the previous fit's | Rejected: it moves with the mix, and results of 0.2.0 do not have it |
| The mean change of the predictor, weighted by the final Hessian | Rejected by derivation, although it needs no rows: a new month with 1 claim instead of 1,000 has the weight of 1 claim, so the very case to catch is invisible |
| Both fits on the new blocks only | Rejected: undefined when files are only removed, and noisy for a small delivery |
| **Both fits' expected totals on all current rows** | Chosen: exact for every family and model option |

The previous fit's total costs a pass without a Hessian. For Poisson it is also an entry of the
Hessian of a round at the previous estimate.

## The new blocks

A second job on a snapshot of the new blocks would scan the holders again and replace the planner's
cached schedule of the dataset. Instead an exchange takes `block_ids`, and the job filters its
current plan: each block is read by the worker that has it cached, and the plan stays as it was.

## Results without jobs

A submission embeds a `SavedFit`: the model, the design and the estimates. The covariance is left
out, since at 2,000 parameters it exceeds the request limit; shifts are therefore in the refit's
standard errors. The new blocks come from the store's two snapshots, not from the file's block list.
A job id is replaced by its `SavedFit` at submission, so deleting that job cannot fail a refit that
a later leader resumes.
