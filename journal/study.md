# The study of pilots, and the defaults that follow from it

docs/study.md has the current figures. This entry has the design of the study and the trials that
set the defaults. Rounds are to certify 0.01.

## How to reach 40 billion rows

- **Cells with summed exposure.** The first plan. The sums of a round are exact, but the product
  samples rows and assigns them to halves at random. With one row per cell, a half would hold half
  of the cells, and nearly every row would count as a claim. Rejected before it was built.
- **Chosen: the frequency of each distinct row** (cell and claim count) as a weight. The sample and
  its halves are binomial draws of those frequencies, handed to the product's summary and local
  fits. This needed three seams: `plan_task_sample`, `store_sample` and `summarize_sample`.
- A round's sums do not depend on the blocks, so rounds run on the pooled rows, and three
  tolerances share the replies.

Unpenalised local fits do not exist for most of the grid. Dropping them leaves no pilot at all, so
the averages use a ridge of 0.1 claims, and their failure rate is counted separately.

## The pairs at the anchor on small data

The first grid (before commit 8903e07) had no miss of two rounds. The
surprise was a control: one Newton step from the anchor on the pooled sample, without local fits.
On 8 blocks of 10,000 rows at 0.005 it needed 1.00 rounds, and the default 1.75. Order 1 cancels the
estimated bias, so the fallback never fired, but it leaves noise of about 0.4 standard errors. Order
0 took 1.00 only because its larger bias triggered the fallback.

197 fits, five families. The anchor's pairs are used if their bias is below the limit:

| Limit | Share that uses them | Mean rounds | Fits with a round more | Pilots over 20% worse |
|---|---|---|---|---|
| 0 (before) | 31% | 1.75 | 0 | 0 |
| 0.03 | 53% | 1.55 | 0 | 0 |
| **0.1** | 69% | 1.44 | 0 | 0 |
| 1 | 84% | 1.40 | 0 | 2 |
| 10 | 92% | 1.40 | 1 | 4 |

0.1 takes most of the gain and made no pilot worse. `--order` turns the preference off, or the
option would do nothing on small data. The first version solved the anchor's pairs in every fit,
which cost the main job 0.5 to 1 ms for nothing; it now does so only on a dense sample.

The control alone cannot be the default: it needed a third round in 34 of 238 fits of over 5 million
rows, where the anchor is hundreds of standard errors off.

## Ridge

A partial grid with at most 80 workers favoured a larger ridge: without the safeguards, 128 took
1.84 rounds and 4.7 passes, against 2.02 and 5.5 for 8. That was a wrong lead. A large ridge moves
the pilot toward the step from the anchor, which is good only where the anchor is. Geometric mean of
the pilot's drift, with the safeguards:

| Data | Ridge 8 | 32 | 128 | 512 |
|---|---|---|---|---|
| 8 × 10,000 rows, four variants | 0.029 | 0.024 | 0.018 | 0.013 |
| freMTPL2freq, 800 shuffled blocks | 1.0 | 0.85 | 1.7 | 3.1 |
| 800 × 10,000, strong effects | 0.5 | 1.2 | 3.1 | 5.7 |
| 800 × 100,000, strong effects | 1.3 | 1.6 | 3.0 | 5.3 |
| All trial fits: mean rounds | 1.73 | 1.76 | 1.71 | 1.66 |

The ridge stays at 8: the gain of a larger one is on data that fit in milliseconds, and its loss is
on many small blocks, which the method is for. The grid gained a tuning setting with 800 workers.

## Left open

- On small data the local fits are computed and then discarded. Skipping them would save about four
  passes over a sample of at most a few hundred thousand rows.
- The closest call is 800 blocks of 100,000 rows with every difficulty combined: its second round
  certified 0.006. Its sample is over an eighth of the rows, so it gets no refinement.

## The certificate against the code

Each step of the derivation in docs/method.md was rederived and compared with `certificate.py`,
`geometry.py`, `accuracy.py` and `correct_intercept`: the remainder and its series, the level-wise
bound, the row norm, the expected information, the Pearson statistic and the deviance. They agree.
The code bounds the deviance with a + s where the page has a, which is larger and so safe.

## The final grid

3,358 replicates in 13 minutes on 10 processes, from the tree at e0411ea. It predates the dense-sample
condition (dfe1167). The 12 default fits that the condition could affect were rerun: each switched to
the extrapolated pairs and kept its round counts. The wall times are from 4d7be81.

- The eight third rounds all have about 40 claims. Their drift bound was below 0.001 after two
  rounds, so the stop rule's other bounds held them back. All eight used the extrapolated pairs.
- The new 800-worker tuning setting, on generated rows, did not repeat the ridge trial, which used
  the compressed form: ridge 128 had a drift of 0.075 and ridge 8 of 0.37 (two fits). The 1,024 cells
  probably make the anchor worse. Ridge 32 was no worse than 8 anywhere in the tables of the grid,
  and deserves a trial on more real data.

## The partial rerun for 0.3.0

At commit 8a2572a, on a machine with a load of 70 to 110, only the first replicate of ten Poisson sizes
finished: 160 datasets. The 800-worker settings, 80 × 5·10⁷, the other families, freMTPL2freq, the
plots and the wall times were not rerun. The dense Fisher scoring of the reference failed to converge on a
heavy-tailed dataset, so `whole_fits` checks its fits by one dense Newton step instead.

## The rerun for 0.4.0

The first replicate of all 358 settings ran on both releases, with the same data: 34 minutes on two cores each.
An earlier check had stopped before the large compressed settings, and had missed three regressions. Two are in
[three-exchanges.md](three-exchanges.md#failures). The third: stopping the local fits of a sparse sample early, which
halves their time, made pairs around a shared anchor look biased on sorted and partitioned rows. The early stop now applies only to own anchors.

| 353 default fits; 4,260 of other pilots | Default: rounds | Exchanges | Others: rounds |
|---|---|---|---|
| 0.3.0 | 596 | 1,341 | 8,658 |
| Before the fixes | 598 | 1,354 | 9,048 |
| With the two fixes of own anchors | 597 | 1,286 | 8,666 |
| With the third | 596 | 1,272 | 8,662 |

No default fit now differs from 0.3.0 in its rounds, and one has an exchange more. Four fits of other pilots have a round more.
The 90 heavy-tailed fits have the same reads and exchanges.

The fixes were not followed by a whole grid. The first two were measured on the 136 settings in which a pilot had used own anchors,
and the third on the 28 compressed settings, sorted or partitioned, that use the shared anchor. The other records are from before.

## The rerun for 0.6.0

The first replicate of all 358 settings ran at daae5785, and `whole_fits` at bf72f3b7. No mean of rounds changed, and no conclusion. The default pilot's worst
drift went from 73 to 76. The largest drift was 0.62 of its certificate, and the largest error of a standard error 0.66%.

The grid has no segments, so it never reaches the summary's [exact score](two-exchanges.md). `large_fits` adds a compressed block that imitates a segment's sample.
Two attempts at it gave wrong conclusions:

| Imitation, 104 workers with 50 million shuffled rows | Pilot drift | Outcome |
|---|---|---|
| Without the denser draw of rare levels | 3.1 | Two rounds |
| With it, but with equal sampled rows merged into one | 1.0 | Two rounds. The forecast read a merged row's weight as an interval of 26,000 |
| **With each sampled row separate** | 0.69 | One round |

With 800 workers its bound after one round is 0.0016. `one_round`, which uses real segments, gives 0.0017. The tables were the same before and after bcf1fe39.

An independent tester (a model) also forced that path on real segments of four small workers, in 153 Poisson and logit fits of 17 kinds of data. They included sorted,
partitioned and uneven workers, rare levels, a level with one claim or none, a worker without claims, aliasing, and rows outside the segments. Each fit was within
its certificate of a dense fit, with a worst drift of 0.0012, and the refusals were those of the other path. With 0.2% of the counts multiplied by 1,000, both paths took up to four rounds.

## Tables of the full grid of 0.2.0

### The defaults

| Family | Fits | Mean rounds to 0.1 | to 0.01 | Over two rounds (95% interval) |
|---|---|---|---|---|
| Poisson | 2,825 | 1.68 | 1.70 | 8 (0.12–0.56%) |
| of which freMTPL2freq | 60 | 2.00 | 2.00 | 0 (0–6%) |
| Binomial | 90 | 1.87 | 1.87 | 0 (0–4%) |
| Gamma | 90 | 1.47 | 1.47 | 0 (0–4%) |
| Tweedie | 90 | 1.70 | 1.70 | 0 (0–4%) |
| Negative binomial | 90 | 1.42 | 1.42 | 0 (0–4%) |
| Gaussian | 90 | 1.00 | 1.00 | 0 (0–4%) |

- The eight misses took three rounds. They are among the 77 fits with about 40 claims for 60
  parameters. Another 83 such datasets were refused; an independent check found no estimate for them.
- Over all pilots, 26,878 certificates held; the largest drift was 0.75 of its bound.
- At 40 billion rows, one round sufficed in 22 of 32 fits at 0.005 claims per row, and in none at 0.1.
  Those samples are drawn by the study, at intervals of 26 to 44 and without keeping rare levels
  whole. With the product's own sample, `benchmarks/one_round.py` gives one round in all of 1,000
  simulated fits.
- The grid always uses the exact Hessian. `python -m benchmarks.study.whole_fits light` runs the
  product's own choice on 4 and 8 million rows.

Every fit also has the `levels`, `summary` and `pilot` exchanges. Some Poisson fits had more:

| Extra work | Fits | Cost | Within two, if it counts as a round |
|---|---|---|---|
| `diagnosis`, all with about 40 claims | 56 | A pass over all rows | 98.2% |
| A second, denser sample, all at 40 billion rows | 20 | A read of all rows, within the pilot | 99.6% |
| `refinement`, nearly all with worker effects | 292 | One or two exchanges over at most an eighth of the rows | 89.5% |

### Where averaging fails

![Drift of the plain average against claims per block](study/averaging.png)

Points are medians, and bars reach the worst replicate. On shuffled data the average is within one
standard error only above roughly 300 claims per block for each worker. On partitioned data and
with worker effects, more data makes it worse.

### What each order removes

![Drift by order, with 800 shuffled blocks at 0.005 claims per row](study/orders.png)

With 800 workers, extrapolating coefficients works only on very large blocks. Order 1 of pairs cuts
the drift about threefold even at 5 claims per block. On large blocks, sampling noise hides the order.

Bias against the true parameters, with 800 workers at 0.005 claims per row, is the root mean square
over coefficients, in standard errors. With 3 or 4 replicates, the pooled fit shows the noise.

| Rows per block | Pooled fit | average | coefficients 1 | 2 | pairs 0 | 1 | 2 |
|---|---|---|---|---|---|---|---|
| 10³ | 0.11 | 4.39 | 4.44 | 4.44 | 0.11 | 0.32 | 0.30 |
| 10⁴ | 0.31 | 4.87 | 2.10 | 2.22 | 0.86 | 0.26 | 0.26 |
| 10⁵ | 0.51 | 2.45 | 1.00 | 0.69 | 0.98 | 0.51 | 0.49 |
| 10⁶ | 0.27 | 1.39 | 0.64 | 0.42 | 0.47 | 0.22 | 0.17 |

### Where local fits fail

![Share of unpenalised fits with a level that has no claim](study/failures.png)

An unpenalised fit counts as failed if a level has no claim. Shuffled quarters need about 25,000
claims per block, and partitioned blocks always fail. The product's penalised fits always exist: at
order 1, 5 of 299,208 did not converge, and such a fit still gives a valid pair.

### Local work against rounds

![Mean rounds against mean passes for each pilot](study/trade-off.png)

Wall time of a loaded fit through the Python client, in ms, as median / worst of 9. The cluster has
8 single-threaded workers on 11 cores of a shared AMD EPYC, behind a TCP proxy that adds the delay.
The slow worker is paused three quarters of the time, and has no replica.

| Rows | Start | Rounds | Loopback | 50 ms round trip | Slow worker |
|---|---|---|---|---|---|
| 400,000 | default | 2 | 72 / 83 | 383 / 400 | 163 / 188 |
| | `--order 0` | 2 | 63 / 72 | 380 / 383 | 144 / 166 |
| | `--order 2` | 2 | 78 / 104 | 393 / 404 | 216 / 265 |
| | intercept | 3 | 66 / 75 | 382 / 389 | 146 / 172 |
| | last night | 2 | 59 / 69 | 322 / 331 | 127 / 146 |
| 40 million | default | 2 | 239 / 255 | 553 / 568 | 692 / 800 |
| | `--order 0` | 2 | 231 / 264 | 549 / 584 | 670 / 742 |
| | `--order 2` | 2 | 254 / 269 | 562 / 598 | 804 / 836 |
| | intercept | 3 | 354 / 364 | 662 / 705 | 1,065 / 1,122 |
| | last night | 2 | 257 / 283 | 530 / 557 | 777 / 818 |

### Where correction does not pay

- **Small data.** Under a million rows, the sample step needs no more rounds and half the passes. The
  default then solves the anchor's pairs in 75% of fits, and its local fits are wasted.
- **A slow network alone.** The pilot costs a round trip, as a round does. It wins only by reading
  fewer rows: by 16 to 35% at 40 million rows, and not at all at 400,000.
- **Unlike workers.** No order removes their bias. Refinement and the anchor's pairs do.
- **Gaussian models.** One round is exact from any start.
- **A nightly refit.** `--start JOB` has the fewest passes and exchanges.

### Why these defaults

Except where stated, the figures are from 170 Poisson datasets that ran every setting.

| Setting | Default | Evidence |
|---|---|---|
| Order | 1 | Orders 0, 1 and 2 take 1.65, 1.67 and 1.67 rounds, in 4.2, 5.2 and 6.3 passes. Order 0 needs more refinements: 3.99 exchanges against 3.80. The margin is small. |
| Anchor's pairs | Preferred below a bias of 0.1, on a dense sample | 1.67 rounds against 1.85. `--order` turns this preference off. |
| Refinement | Up to 6 steps, if the bias exceeds 1 | With 2 steps, the worst pilot is 23 standard errors off instead of 500, and two third rounds are saved. |
| Sampling | From the row count | Intervals 4 to 256 all take 1.65 to 1.67 rounds. Interval 1 takes 1.51, at one more pass on average. |
| Ridge | 8 claims | With pairs alone, ridges of 0, 2, 8, 32 and 128 need a third round in 26, 7, 4, 4 and 4 fits. Larger ridges are cheaper here, and 128 saves 0.2 rounds, but they rely on the anchor: in a separate trial on 800 blocks, 128 was up to six times less accurate. |
| Tolerance | 0.01 | It costs 0.02 rounds more than 0.1, over all Poisson fits. |
