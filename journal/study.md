# The study of pilots, and the defaults that follow from it

docs/study.md has the final figures. This entry has the design of the study and the trials that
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
