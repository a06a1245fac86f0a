# The table of combinations

**Problem.** Nearly every feature agreed with R alone, and combinations gave wrong figures. Six modules
each refused or withheld their own combinations, so nobody could list what was supported, and a test had to
repeat that list by hand.

| Option | Outcome |
|---|---|
| A matrix of every supported pair | 153 entries of which 139 say yes. Not built |
| Derive the features from the bound `Design` | An invalid model would be refused only after a pass over the rows |
| **Flags derived from the model's text, and a list of conflicts** | Chosen. Six rows. A test fails if a model option belongs to no flag, so a new option cannot escape the invariants |

Refusals that depend on the rows, such as those of a pure premium, stay where the rows are known.

**Drawing models.** A full product is too large, and random draws miss pairs. A seeded greedy cover takes about 10
models of up to 8 features, which together have every supported pair. Each invariant has its own cover, and a
random family, age term and area term. The 235 tests take 10 s on six cores.

**What they found**

| Finding | Fix |
|---|---|
| `terms --add 'increasing(C(x))'` tested the term without its constraint, and credibility likewise | Refused by the table |
| `--start` supplied a spline's knots, so the result depended on it, and the curve was flat beyond the start's range | Only `--design-from` and `refit` keep knots. The start's coefficients carry over column by column |
| An ordered categorical had another reference on a cluster | The dataset's schema |
| Rows of zero weight added levels and moved knots, in 11 of 11 models | They are absent rows |

0.3.0 documented that a start keeps the knots, so the second fix breaks a documented behaviour. Keeping it would
have left one option that changes the answer, although the manual lists it as one that changes only the time.

A mistake on the way: the covariance was set to `robust` before the table was consulted, so `model` with
`cluster` was accepted. An existing test caught it.
