# What a pure premium compares

Since 0.6.0, the roles are [declared](declared-premium-roles.md), and leaks are checked only on one snapshot.

## The actual amount

The amount was zero outside the severity model's filter, because that filter usually avoids 0 / 0. But
it also holds periods and caps, so an out-of-time test reported 0 for claims of 5,888,627.

Splitting the filter into the conditions on claims and the others was rejected: `amount < 50000` reads
the claims, and must not apply either. The filter is now ignored, and an undefined amount is zero only
in a row without a claim. Three faults of the same kind appeared on the way:

- An amount with the claim count as both exposure and weights was multiplied by the count.
- An unweighted `amount / claims` was summed as if it were the amount.
- The prior weights of a claim count multiplied the expected amount, but not the actual one.

Recoveries were also outside such filters, so the amount may now be negative.

## Leaks

An offset of log(claim count) put the outcome into the prediction. A column's name does not show that, so
one exchange compares the offset with the logarithm, and an equal one becomes the exposure. On data without
an effect, the Gini is then 0.005. Refusing every offset would lose inflation indices. Accepting every
other one would miss log(count × index), so a severity model with an offset must name its claim count.

A severity model could also have seen the holdout. Comparing the texts of the two holdouts would miss
out-of-time tests, and refuse equal conditions in other words. One exchange evaluates both models' conditions
on the evaluated rows instead. It cannot know about rows that the user removed before a fit: such a severity
model is refused although it is valid, and one fitted to a frame that includes a separate test frame is not.
