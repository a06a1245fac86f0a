# Two exchanges for a large fit of segments

## Problem

At 40 billion rows, release 0.5.0 took a summary and one round. A [segment's sample](segment-pilot.md) is 20 times sparser, so this release
needed a score between them. That third exchange costs a worker only 33 ms, but it waits for 98% of 800 workers, and costs the leader 800 tasks and replies.

## Options

A variance is that of the pilot around the pooled estimate, in squared standard errors for each parameter. One round allows about 0.3 at 40 billion rows.
The figures are for 800 workers with 50 million policy-months each, whose samples leave a variance of about 10.

| Option | Outcome |
|---|---|
| A denser sample | Not built. It would need a quarter of the merged rows in each of six passes |
| Each worker sums its exact score at its own estimate, as a control variate | Not built. The error of the sample's Hessian then multiplies an error from the same rows, which is a bias of about 17 standard errors on paper |
| The same with an exact Hessian | Not built. The third-order term of the estimate's noise is as large |
| One random half of the sample chooses that estimate, and the other half gives the curvature | A bound of 0.0066 after one round. The pilot was 1.9 standard errors off in a level of the outer group |
| **The same with two independent draws** | Chosen. A bound of 0.0017, and no coefficient over 0.7 standard errors off |

The random halves failed because a draw takes one slot from each interval. It is therefore stratified by the cells' order, and the errors of its halves are opposite.

With a canonical link, the response enters the score only through X'Wy. So a sub-block's exact score is its share of the total, plus the deviation of its own
X'Wy, which two passes over the sparse table give. The local fits, their anchors and the extrapolation then run as before, on an objective whose score is exact at that estimate.

The remaining variance is the sample's, times twice the variance of the predictor's move from that estimate to the local fit. Each task reports it, and the forecast still asks for a
partial score if it is too large. It grows with the events over the square of the sample's size, so a larger task draws more rows.

## Result

`python -m benchmarks.one_round` gives each worker its own claims and draws on one segment of policies. Resampling the workers shows the noise, and only the first column includes the bias.

| Workers with 50 million policy-months | Bound after one round | Resampled: median; 99% | One round suffices |
|---|---|---|---|
| 800 | 0.0017 | 0.0010; 0.0029 | 1,000 of 1,000 |
| 104 | 0.0021 | 0.0027; 0.0091 | 995 of 1,000 |

So the summary has the score from 5 billion rows on. On one real worker it took 61 to 82 ms, which is the former summary and the score together.

A task sums no score if it has a level with fewer than 8 claims. The bias of its own anchor would need a further score anyway. That includes a level that it lacks: in the study's
sorted and partitioned data, about 95 of 104 workers first summed a score that the repeated local fits then discarded. Workers whose rows follow different models still waste it.
Other links, penalized and wide models keep the separate exchange.

## Smaller datasets

With the threshold removed, one worker with 400 million policy-months also needed only one round. At 50 million the forecast asked for a partial score, so the first score was wasted.
A denser sample would probably remove that, and I estimate a gain of a fifth for independent rows. The threshold stays for two reasons:

- The summary must then wait for 98% of the rows. On fewer than 50 workers that is all of them, so a paused worker would delay both exchanges.
- With few workers, one level of under 100 claims leaves too much noise in the extrapolation. Real portfolios of that size usually have one.

## The second kernel

A new shape of model compiles a kernel for the score and one for the round. A worker now compiles the second after its reply to the score, while it would wait for the others.
With 0.15 s between the exchanges, the first round of three new shapes took 45 to 52 ms instead of 93 to 104. The first kernel, which takes about 50 ms, is still on the critical path.
