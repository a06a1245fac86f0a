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
