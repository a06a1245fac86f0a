# An estimated Tweedie power

## Problem

Choosing the power meant fitting a grid and comparing log-likelihoods by hand.

## Choice

The power is orthogonal to the coefficients, so rounds alternate with a search at fixed means, as for a negative
binomial's shape. The search takes Newton steps in the logit of power − 1, with central differences of the likelihood
at its best dispersion. One exchange gives the deviance at three powers, from segments if there are any. The saturated
likelihood of each comes from the existing grid of dispersions, which reads only the claims.

| Option | Why not |
|---|---|
| A fit for each power of a grid | Ten or more fits, and a resolution far coarser than the standard error of large data |
| Derivatives of the density's series | SciPy has the series but not its derivatives in the power, so it would need a second implementation |
| The extended quasi-likelihood | It is undefined at the zeros, which are most rows |
| The gradient-only query of a line search, which takes half a round | Tried first. It returns no deviance |

The spacing of the differences is one standard error, within 10⁻⁴ to 10⁻². The first search stops at a step of 0.2,
because the pilot's means are rough.

## Accuracy

The reference maximizes the sum of mgcv's `ldTweedie` over the dispersion and the power, with `glm` at each power. Each
case has 5,000 simulated rows with weights and exposures, except the last, which has 200.

| True power | Estimate | Reference | Standard error | Rounds | Exchanges `power` |
|---|---|---|---|---|---|
| 1.05 | 1.051110 | 1.051109 | 0.0017 | 3 | 7 |
| 1.15 | 1.138998 | 1.138997 | 0.0055 | 3 | 6 |
| 1.5 | 1.493648 | 1.493691 | 0.0076 | 1 | 2 |
| 1.85 | 1.851349 | 1.851348 | 0.0029 | 3 | 7 |
| 1.95 | 1.948437 | 1.948473 | 0.018 | 3 | 9 |
| 1.4 | 1.374805 | 1.374618 | 0.038 | 2 | 3 |

## What failed

The first pass gave the segment kernel one design and three families. The kernel caches its plan by the design, so all
three deviances were those of the first power. A test against the files found it. Each power now has its own design.
