# Stationary strengths of wide fits

## Problem

`drift_bound` holds at the reported strengths, and nothing checked those. An independent tester (a model) found wide fits at a far lower maximum of
REML, at no maximum, and refits of unchanged rows that moved a rate by 314%. The [bugs](bugs/estimation) have the cases.

The measure is `tests/support/nested_models.py`. It writes one random model with `within`, which makes it wide, and with the parents as terms of their
own, which keeps it dense. The two forms must agree within 0.05 standard errors, and each must refit to itself within 0.02. It has four families,
one or two factors, and shrunk slopes of a year, an age and a sum insured.

| Code | Models that disagree, are refused or take over 25 rounds | Mean rounds |
|---|---|---|
| 0.6.0 | 9 of 60 | 5.2 |
| The dense fit's starts on the completion, saved strengths, a fixed stop limit | 4 of the same 60 | 8.9 |
| The starts for one factor at a time, and the corrected step | 0 of 200, which include those 60 | 5.4 |
| The same with the aliases' penalty, on 200 new models that include large numbers | 5, all a fault of the *dense* form | 4.6 |

Those five agree since the dense search has no limit on its first change.

## What failed

- **Comparing maxima on the completion of two factors.** The completion is B (A + S)⁻¹ C', so it changes with the dense strengths. At an estimate with
  slopes of 0.05 and district effects of -100, a trial that shrinks the slopes away lost their cancellation in the cross block. It got a criterion
  that was far too good, and the deviance went from 10,994 to over 4 million. Each search now has one factor and the dense terms, for which the matrix is exact.
- **The correction of a step for each level's curvature** took a level's shift from the dense terms and its own factor. With such cancelling terms that was
  wrong by 100 for the other factor, and each step needed four retreats. The shift now comes from the identity H d = r - S d.
- **Keeping the lower limit at 1e-8 of the information.** With a million claims the strength stayed there, 13 times too high, and nothing noticed.

Not built: an estimate of the rows' change from the information alone, in place of the bound that limits a step. It would let a level with
little information move without limit. The limit grows instead, while steps are accepted.

## Cost

`wide_factors.py CASE --no-pooled-fit --workers 4 --cores 4`, alternating with 0.6.0 on an idle machine, with the further starts for every model.
The seconds are the median (worst) of three runs. The rounds and bytes were equal.

| Case | 0.6.0 | With the starts |
|---|---|---|
| `small` | 0.35 (0.37) | 0.32 (0.45) |
| `random` | 2.9 (3.0) | 2.2 (2.7) |
| `nested` | 2.6 (2.9) | 2.7 (3.1) |
| `large-bym` | 10.4 (11.6) | 19.6 (20.7) |

Only the graph's cost is beyond the noise, because each of about 23 further trials factorizes it. In 200 random models of postcodes, districts and a graph,
the further starts never found a higher maximum. So they now run only beside a shrunk or smooth dense term, where the wrong maxima were. None of the
four cases has one. A graph beside such a term still pays that cost.

## The bits of the cross products

Eight Poisson models had 60 postcodes in 6 districts, 40 vehicles in 8 makes and about 2.4 billion claims. The table compares them with their dense forms.

| Bits beyond the base, at an inflation I | Worst error of a standard error | Most rounds |
|---|---|---|
| Those of √I | 15% | 79 |
| Five more in the first products of every fit | 0.1% | 10 |
| Those of the larger of √I and I / 64 (chosen, since it adds none below I = 4,096) | 0.2%, and 0.1% with ten times the claims | 10 |

## What remains

Two factors at first [compared maxima at the other factor's effects](bugs/estimation/maxima-of-two-factors.md), and [could not leave a variance of 0](bugs/estimation/hidden-small-variance.md).
Before those fixes, one of the 200 models from seed 7,000 was 0.14 standard errors from its dense form. After them, the 200 from seed 8,000, of which 59 have two factors, are all within 0.022, and refit to
themselves within 0.002. In one of them, a slope with 0.3 degrees of freedom has strengths 6% apart, and so standard errors 2.7% apart, as it had before. The others are within 0.2%.

The 200 from seed 20,000 are within 0.031, and refit to themselves within 0.005. Two take over 25 rounds, 43 and 30. The 200 from seed 40,000 are within 0.006 and 0.004. Of 200 further models with a smooth term and 500 to 4,000 rows, 199 are within 0.04, and all refit within 0.009.
In the other, one form's surface is flat and the other's has 0.07 more degrees of freedom, so a coefficient that is nearly 0 differs by 0.25 of its tiny standard error.

The Laplace term and the [kept directions](crossed-errors.md#very-unequal-weights) leave the benchmarks' rounds, exchanges and bytes as they were. These are the CPU seconds of a cluster with three workers, in three fits after the first, with both versions running at once on a loaded machine.

| Case | Rounds; products | Before | After |
|---|---|---|---|
| `small` | 5; 4 | 0.8 to 0.9 | 0.9 |
| `glum` | 6; 2 | 5.8 to 6.7 | 5.9 to 6.4 |
| `fleets` | 9; 15 | 16.2 to 17.8 | 17.1 to 18.5 |
| `large-bym` | 6; 2 | 19.3 to 20.0 | 20.0 to 21.7 |

Uncentred slopes by a parent [needed a constraint](bugs/estimation/uncentred-parent-slopes.md) beyond about 100 million claims.

The starts are those of the dense fit, so neither form proves that its maximum is the highest. Smooth terms [have the Laplace term](bugs/estimation/wide-laplace-term.md) in both.
