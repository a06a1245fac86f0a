# Estimates and tests that stay approximate

These figures are those of the pooled rows, so they keep the brief's promise. They differ from another method's, or from what they estimate. Each had an attempt, and each has an `xfail` test.

## Credibility of levels with one claim

Only a model with a smooth term has the [Laplace term](smooths.md#the-quadratic-model-is-not-enough). Giving it to credibility alone is one condition in `needs_laplace_term`, and then the deviations are mgcv's, to two digits in all 12 recorded sets but one, which has 0.00 for 0.01.
The table has 24 sets of 150 levels, with a true deviation of 0.3.

| Rows of a level | Laplace term | Mean deviation | Its root mean square error | That of the log means | Rounds |
|---|---|---|---|---|---|
| Tweedie, one claim | Without | 0.233 | 0.217 | 0.295 | 4.5 |
| | With | 0.283 | 0.250 | 0.301 | 5.0 |
| Gamma, three rows | Without | 0.220 | 0.223 | 0.298 | 5.4 |
| | With | 0.208 | 0.215 | 0.296 | 5.7 |

So the term trades bias for variance, and the prices are no better. It would move every published model with sparse levels at its next refit, and give every wide fit about two more rounds and a broadcast of the border's size. It stays off.

## Heavy tails

Equal levels of three Pareto rows get a deviation of 0.32 to 0.51 in a gamma model. With one claim for each level, a heavy-tailed amount at equal levels and a gamma amount times a level's effect can have the same distribution, so no estimate can tell them apart.
With a few claims, only the assumed gamma shape does. [Six dispersions](penalties.md#the-dispersion-of-an-estimated-strength) were compared, and each that is better for heavy tails is unstable for sparse ones. `clip()` states the intent.

## The screen of interactions

The score statistic of cells that expect under one claim has a heavier tail than χ². The table has the share of 4,000 tables of 15 × 15 cells without an interaction whose p-value is below 0.05, and below 0.001.
The attempt scales χ² to the variance 2 df + Σ 1 / E.

| Expected claims of the middle cell | χ² | Scaled |
|---|---|---|
| 0.05 | 0.067; 0.001 | 0; 0 |
| 0.15 | 0.127; 0.027 | 0.006; 0 |
| 0.5 | 0.105; 0.027 | 0.019; 0.001 |
| 0.3, with nearly equal cells | 0.055; 0.002 | 0.001; 0 |

That variance ignores the fitted margins, so the scaled test loses most of its power. The right one needs each row's leverage in each pair's model, which is a pass for each of up to 1,000 pairs. The screen keeps the p-value of R's `add1`.

## The highest maximum

One logit model with 900 rows and two factors has a curve with 3.4 degrees of freedom in its wide form, and one with 1.0 in its dense form. Summing the Laplace term ten times as strictly moved neither, so both are stationary.
Each search compares other maxima with the term of its own, which is linear in the estimate. An exact comparison needs a converged fit at each, and even that proves nothing about a maximum that no start reaches. It is not built.

## More than two rounds

The brief's one or two rounds rest on a pilot within a few standard errors. A sample has no rows for most levels of a wide factor, so its first round is that pilot. The second gives the border and the strengths, and only a third can have the exact score at them.
A pilot of local fits would have to send as much as a round. Estimated strengths then add rounds until they are stationary, since each changes the estimate at which the next is found.

A cubic in a log-normal column took 2 or 3 rounds on 200,000 rows, with a largest value of up to 800,000 medians. The slow fits are those in which one claim-free row dominates a column: a Newton step lowers its predictor by about 1, however far it must go.
Each such round is an exact step that the certificate rejects, so stopping after two would return a wrong answer.
