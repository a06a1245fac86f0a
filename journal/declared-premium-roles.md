# Declared roles of a pure premium

## The problem

Release 0.5.0 inferred a row's amount and claim count from the rows: whether a response was a rate that had been
rounded to 1 to 6 decimals, and whether an integer exceeded the claims in most rows. It inferred that two datasets had
the same claims from totals and 16-bit hashes that every fit recorded. That took 939 lines, and left six known issues.

Each pair of these leaves the same evidence, so no threshold could separate them:

| Reading | Other reading |
|---|---|
| A mean cost beside a 0/1 response (W13) | An amount beside a count of at most 1 |
| An annual rate with the weights 12 (R22) | A count with prior weights of 12 |
| A table of the training claims (R27, R43) | A table of other claims with the same total (W8) |

## The choice

The user states `--amount` and `--claim-count`. Defaults read only the two formulas, never the values.

- **Which defaults.** `cost` with the weights `claims` was the most tempting third form. It was rejected, because
  `cost` with the weights `has_claim` is W13 again. The weights of a severity model now have no role at all.
- **What is verified.** Only what changes the prediction: that a severity exposure equals the count, and that a rate
  times its weights has the count's total. Requiring the frequency response to equal the count was rejected: a capped
  count or a 0/1 response against the true amounts is a valid question, and the ratio answers it.
- **Totals, not rows, for a rate.** The test "the product rounds to the count" accepts recency weights of 0.8 in every
  row with one claim, and the expected amount is then 20% too low. Totals within 1% accept a rate and weights that
  were both rounded to two decimals. The tolerance chooses no reading, and `--claim-count "rate * years"` always passes.
- **Leaks.** The check of the two `where` conditions stays, for fits of one snapshot. All else is `unverified`.
- **What `verified` says.** It first meant only that the fits had the same data, so it was printed for an in-sample
  evaluation, for a selection that mixed fitted and held-out rows, and for one holdout read in two zones. It now needs
  conditions that exclude the evaluated rows, under one type of each column. Refusing all else was rejected, since an
  in-sample check and a separate test frame are ordinary uses. They are `in_sample` and `other_data`. A common holdout is
  recognized by its syntax, without an exchange.
- **A total is not the cost of one claim.** An independent tester (a model) stated `--amount amount` for a severity model
  of `amount` or of its cap, and got an actual/expected of 0.52 in sample. A table with one row for each claim has the
  same formula, so that case must now say `I(amount / 1)`. A total in another column cannot be told from a mean cost.

## What is one frame

All frames have the same snapshot id, so they need another identity.

| Option | Outcome |
|---|---|
| The columns that both fits read (no new field) | Wrong. Two results of `groupby("claims").sample()` have equal `claims` row by row |
| One digest of the whole frame | Refuses a notebook that adds a column between the fits, and converts unused text |
| A digest of each numeric column | Chosen. Frames are the same if both have the amount, and no common digest differs |

The digests are compared by the program, not by the client, so HTTP has the same check. A fit of 0.5.0 supplies its
`claim_digests` in their place.

## Measurements

The family has 500 lines. On a frame of 4 million rows and 17 columns, with 3 cores, in two alternating runs of three
timings each:

| Step | 0.5.0 | Now |
|---|---|---|
| A log-link fit | 389 to 574 ms | 194 to 301 ms |
| A pure premium | 196 to 343 ms | 177 to 256 ms |

With 20,000 rows, the differences are within the noise. After a commit, the first gamma fit no longer decodes its
predictors for their hashes (`tests/worker/test_streaming.py`).
