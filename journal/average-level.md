# The average level of a factor with credibility

Three faults had one cause: code outside the solver took a shrunk factor for an ordinary one.

## Comparisons

`compare` restated every factor against its first level. If only that level's rate changed, all others seemed to
move, and the level itself was not listed. A factor that is shrunk in both fits now has the average as its reference,
so its contrasts are its coefficients. If one fit has an ordinary factor, that fit's reference still applies.

Comparing the raw coefficients of shrunk interactions was rejected. In `a + b + C(a, credibility=K):b`, `a[T.B]` would
then be no ratio of any two predictions. A shrunk term also lists its cells at the other factors' references, which
`b + C(a, credibility=K):b` had hidden.

## Tables and charts

`a` and `C(a, credibility=K)` were two axes, so the table of `a` lacked the shrunk cells at the base of `b`.
`merge_factors` rewrites the design to one factor for each expression, and tables, charts and comparisons need no
special case. Merging only factors with equal levels would have missed a main effect with a `fallback`. There, an
unknown label is the fallback in one term and the average in the other, which needs the row `(unlisted)`.

Comparisons merge only factors of which one is shrunk. Merging all of them replaced the coefficient names of
`C(a) + C(a, fallback='A'):x`, which a test requires.

## Unseen levels

An evaluation adds one level without a parameter. A level for each unseen label would give a finer table, but two
such factors could then have millions of cells. `levels=[...]` keeps the refusal, as it does in a refit. So does a
monotonic term, where the estimate 0 could break the order. A later period stays the latest one, so that saved
fits keep their prices.

## Steps

The rows of a step had 12 digits, so that a spreadsheet could tell them apart, and 0.35000000000000003 was on the
wrong side of `x > 0.35` (W20). They are now adjacent floats, and the longer one has a note. A first attempt also kept
the unrounded end of a column's range. The chart of `ceil(x / 20000)` then had two rows named 40,000, so such an end
moves outward by one round step instead.
