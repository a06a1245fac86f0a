# Errors and tests of the model that is filed

## Problem

A pricing trial of 0.5.0 ended with a model that had one credibility term and one monotonic term. The first made `terms`
refuse the fit, and the second removed every standard error, even with no active constraint. The tariff also needed
bounds on relativities, and the search for interactions needed each pair typed by hand.

## Standard errors

They are those of the *face*: the estimates that meet the active constraints as equations. An actuary can reproduce them by
merging the tied levels, and without an active constraint they are the usual ones.

| Option | Why not |
|---|---|
| The unconstrained errors | Tied levels would get different errors, and a level without claims has none |
| The face of the certificate, which frees each constraint whose slack is within the drift | The errors would depend on the last round's length, so `verify --recompute` could not reproduce them |
| The drift bound in the new errors | A fixed coefficient has the error 0, and one that a curve nearly fixes would need more rounds, or prevent a certificate |

So the face comes from the reported coefficients alone, the certificate is unchanged, and the summary names its unit:
*unconstrained standard errors*. A curve's constraint is active where its slope is below 10⁻⁵ of its standard error.

## Tests

The statistic is the change of the penalized deviance at fixed strengths. For an unshrunk term that is the ratio of the
marginal likelihoods. For a shrunk term with the score u, the information H after the other terms and the penalty S, it is
about u'(H + S)⁻¹u. Without an effect, that is Σ λ z² for the eigenvalues λ of (H + S)⁻¹H.

The table has the share of p-values below 0.05 for a term without an effect, in Poisson models with one other term. Rows
with * are of 2,000 simulations of 2,000 rows, and the others of 1,000 simulations of 4,000 rows. Their standard errors
are about 0.005 and 0.007.

| Dropped term | χ² with all, or the effective, degrees of freedom | Chosen |
|---|---|---|
| `increasing(C(g))`, 8 levels | 0.001 | 0.044: χ² with the face's dimension |
| `increasing(bs(x, df=6))` | 0.005 | 0.034: the same |
| `bounded(C(g), -0.05, 0.05)` | 0.001 | The same. Bounds are no cone, so the face's dimension is not valid |
| `C(h, credibility=100)`, 30 levels | 0.009 | 0.051: Σ λ z² |
| `C(h, credibility=auto)` | 0.551 | 0.051 |
| `s(x, strength=0.1)` | 0.039 | 0.050 |
| `s(x, bs='cc')` * | | 0.052 |
| `s(x)` * | | 0.063: Σ (2λ − λ²) z² |
| `te(x, v, k=4)` * | | 0.066: the same |
| A number that is constant within the levels of `C(h, credibility=auto)` | | 0.061 |

I expected Σ λ z² to serve every shrunk term. It gave 0.079 for `s(x)` and 0.096 for `te`, because the estimated strength
decides how far the penalized part counts beside the free line. The weights 2λ − λ² allow for that. mgcv's `summary.gam`
gave 0.060 for `s(x, bs="cr")`. They are too cautious for a term without a free part: 0.019 for the cyclic smooth.

A term without an effect gets a strength that leaves λ near 10⁻⁵, so its change is far below the certified error of a
deviance. The quadratic model of the full fit then supplies the digits.

The tail of Σ λ z² is one integral along a ray from the saddlepoint. It agrees with closed forms to 10⁻⁶, down to 10⁻²⁵⁰.

## Bounds

The active-set method had kinks only at zero. It now takes a lasso weight and an interval for each coordinate, and
monotonic signs, tied groups and dropped terms are such intervals. The certificate needed no new argument: it reads the
left and right slopes at the estimate.

Bounds are on coefficients, as in glum, so that one rule serves every link and numbers too. `lower=0.8, upper=1.25` on a
factor is the likely mistake, and is refused with the spelling `log(0.8)`.

## The screen

An interaction of a shrunk or constrained factor is coded as that of the plain factor. Its columns can then absorb the
main effect's misfit, so a level that a constraint holds back would appear in every pair. The test therefore first frees
the two main effects. Their columns are already in the pass, so that costs the workers nothing.
