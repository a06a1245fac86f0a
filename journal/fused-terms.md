# Fused terms

Actuaries band ages and group regions by hand. `fused()` should do both, by a penalty or to a stated number of groups, with the certificate intact.

## The penalty

The prototype solved the dual of a general fused lasso by bounded least squares. For an ordered factor that is unnecessary. A monotonic term already
has the differences of adjacent levels as its coordinates, and the active-set solver already has a kink at zero in each coordinate. A fused term is those
differences with a kink on both sides, so the solver, the certificate, the path of `alpha` and `verify --recompute` are unchanged.

A penalty on all pairs has more differences than coefficients, so it has no such coordinates. For a known order of the solution it is linear in the adjacent
differences, but the certificate would have to cover every subset of a tied group, and the coordinates would change between rounds. It was not built, and
`pairs='all'` with a strength is refused. With billions of rows a penalty fuses little anyway.

## A number of groups

| Option | Verdict |
|---|---|
| Search the strength until N groups remain | Not built. The effects stay shrunk, the count can skip N, and it would need all pairs for regions |
| Dynamic programming on the levels' own information | Not built. It is exact for one factor, but ignores that other terms move when levels merge |
| **Forward selection of differences, then exchanges, on the free fit's covariance** | Chosen |

On 200 random problems with 10 correlated differences and 4 groups, the search found the best choice in 96.5%. It reached 99.8% of the best decrease of the deviance on
average, and 87% at worst. [Branch and bound](bugs/estimation/groups-not-the-best.md) now follows it. The free fit has a ridge of 0.003 claims, so that a level without claims has an estimate with a large variance, and merges first.

A chosen group is a set of differences with an infinite kink. Sharing one parameter among cells would give valid-looking standard errors, which selection makes too
small, and every reader of a design would have to learn about it. Folds are refused, since the groups have seen their rows.

On freMTPL2freq as a frame, on a busy machine, 1,607 levels of the density take 13 s for 20 groups and 12 s with a strength. That time is the dense algebra of 1,608 parameters.
