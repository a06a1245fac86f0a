# Limits that catch a bad delivery

The problem: `--max-rate-change 0.05` limited only the mean rate. In a window of 24 months, a month
without claims moved it by -4.2% and was published, and a month with `log(mileage)` in thousands by
+3.6%. A night that changed the model had no limit at all.

## The root mean square change

| Option | Outcome |
|---|---|
| The largest shift in standard errors | Rejected by derivation: a fixed change of the rates is more standard errors the more rows there are, so no default fits every size |
| A pass with both predictors | The general path uses it, in place of the pass that summed the previous fit's total |
| **√(d'Hd / Σμ), from the final information** | Chosen for stored sums: it reads no row, and agrees with the predictions to 1% in the tests. It fixes the definition: logarithms, weighted by the new means |
| The same from the result's covariance | Rejected: robust errors and penalties have no H there, and the user's coefficients can be far worse conditioned than the working ones |

The new means give little weight to a new period that lacks its claims. The other two limits see that.

A term's figure is the standard deviation of the change in its effect, from H or from one more pass,
and only when the limit is broken. I first listed terms with a quarter of the total. That hid a
dropped term of 23% behind a uniform change of 109%, so the threshold is a tenth.

Cost, as the least CPU time of several runs on a busy machine, with 60 parameters: from stored sums,
the review takes 3.7 ms on the coordinator against 2.9 ms in 0.3.0, and no other exchange. On the general
path, the pass over 2 million rows takes 40 ms against 20 ms, of about 150 ms for a negative binomial
refit. My first version took the logarithm of both means, and 61 ms.

## The delivery ratio

All figures are from `benchmarks/delivery_limits.py`: 365 nights of the simulated year, with 60 months
of history and the bounds 0.05 and 1.5. The year was written to have 20% to 40% of late claims; 60% is
a stress test.

| The usual ratio | False alarms, 60% late | Doubled days detected, 40% late |
|---|---|---|
| Always 1 | not run | 7 of 13 |
| The median of the last 30 nights | 25 | not run |
| The median of the last 5 nights | 19 | not run |
| The median of the nights of similar size, among the last 30 | 13 | 13 of 13 |
| **The median of the last 5 nights of similar size** | 3 | 13 of 13 |

Without the size, most weekly restatements are false alarms, since their rows have more of their claims
than a new day. I expected a long median to be safer. But when a new year gets its own coefficient, the
ratio jumps to 1 and stays there, and that broke the limit on 12 nights. Each median includes the value
1, so that one accepted anomaly does not become usual.

The noise is a likelihood interval of 3.5 standard deviations. Without it, 20 million rows (55 claims
a day) give 9 false alarms instead of 0. It uses the deviance of the model's own family: for 40
lognormal claims with σ = 1.5, the gamma deviance gave 0.06% of false alarms and Poisson's 0.20%
(400,000 draws). It uses the fit's dispersion and not Pearson's, which one claim with a tiny exposure
could inflate until the limit is void.

| Rows | Late claims | False alarms | Largest mean change | Largest RMS change | Largest delivery ratio |
|---|---|---|---|---|---|
| 40 billion | 20% | 0 | 0.5% | 1.2% | 1.13 |
| 40 billion | 30% | 0 | 0.7% | 1.8% | 1.23 |
| 40 billion | 40% | 0 | 1.0% | 2.4% | 1.38 |
| 40 billion, no year term | 40% | 0 | 1.0% | 1.1% | 1.48 |
| 40 billion | 60% | 3: the first night, and two in the new year | 1.5% | 3.9% | 1.87 |
| 1 billion | 30% | 0 | 0.7% | 1.8% | 1.13 |
| 20 million | 30% | 0 | 0.8% | 1.9% | 1.03 |
| 20 million | 40% | 0 | 1.0% | 2.5% | 1.07 |
| 40 billion, 12 monthly refits | 30% | 0 | 0.8% | 2.9% | 1.11 |

The same year on a real cluster, with 20 million rows and `--max-rate-change 5%`, had no false alarm either.

Detections by any limit or by a refusal, with 30% of late claims:

| The bad files | Rows | No claims | Half | Doubled | Exposure in months | Mileage in thousands |
|---|---|---|---|---|---|---|
| A new day | 40 billion | 13/13 | 13/13 | 13/13 | 13/13 | 1/13 |
| | 1 billion | 13/13 | 12/13 | 13/13 | 13/13 | 0/13 |
| | 20 million | 13/13 | 0/13 | 4/13 | 13/13 | 0/13 |
| A new month | 40 billion | 12/12 | 12/12 | 12/12 | 12/12 | 0/12 |
| | 20 million | 12/12 | 11/12 | 12/12 | 12/12 | 0/12 |
| A restated month, with that night's files | all three | 15/15 | 13/15 | 14/15 | 15/15 | 0/15 |
| A new day among 3 restated months | all three | 0/2 | 0/2 | 0/2 | 0/2 | 0/2 |
| A new month among 3 to 12 restated months | 40 billion | 5/12 | 1/12 | 6/12 | 12/12 | 0/12 |
| The same, with a bound of 1.15 and no false alarm | 40 billion | 11/12 | 7/12 | 12/12 | 12/12 | 2/12 |

There are three kinds of miss.

- **Noise.** Half of 40 claims is within the bound plus 3.5 standard deviations.
- **A weak effect.** This year's mileage is a linear term, and in thousands it raises a month's ratio only
  to 1.22, with an RMS change of 1.2%. Ordinary nights have more. With `log(mileage)` and the exponent
  0.25, one month in 24 gives a ratio of 6.1 and an RMS change of 32%. A check of each column's
  distribution would find both.
- **Dilution.** The ratio is that of all new files together. A ratio for each of 16 parts of the delivery,
  in the order of their paths, should find a bad month among restated ones. It is not built: it needs totals
  by part in every round, and a usual value for each part, since files that are sorted by age or by claims differ.

## The files behind a ratio

Totals by file in every round would add 16 bytes for each new file to each worker's reply, on every
night. Instead a broken limit reads the 2,048 largest new files once more.

## A night that changes the model

| Option | Outcome |
|---|---|
| A warning that no limit applies | Rejected: the night is still published |
| Refit the old model first, then fit the new one | Rejected: `NEW_FIT=1` is for nights whose refit is refused; a column that only the new model reads stays unchecked; and the usual ratio is lost |
| **`fit --previous`, which shares the refit's review** | Chosen. If the previous fit cannot score the rows, the values are null, which breaks the limits |

A deliberate change often moves rates by more than 5%. Raising the bounds would also admit a bad
delivery on that night, and a delivery without claims needs a factor of several hundred. So the script takes
`ACCEPT_JOB`, which publishes exactly the result that was reviewed, with its flags.

## Credibility

The previous fit scored a new level as the reference, which under credibility is just the level that
sorts first: +0.2% for a true -9.2%. It now gets the effect 0, and the figure is -9.18%. The
same default had distorted the start and the intercept's shift.
