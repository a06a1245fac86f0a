# The order of periods

The problem: "the latest period" was the level that sorts last. After November, December and January,
a February without claims was merged into December, and `2031-10` came before `2031-9`. `predict` and
`evaluate` refused next month's rows, although the manual said that they score them.

| Option | Outcome |
|---|---|
| Keep the levels themselves in time order | Rejected: it changes the default reference and the order of coefficients, which match other packages |
| Arrival alone | Rejected: a first fit and earlier results have no arrivals, and a month that is delivered late or again would become the latest |
| Labels alone, with the window starting after the largest gap in the year | Rejected: a window of a whole year has no gap, and the length of a year is unknown for 13 accounting periods |
| **Labels, and the previous fit's first period where they leave the start open** | Chosen. Labels that show no time, such as season names, are ordered by arrival; after a first fit their latest is unknown, and a refusal replaces the guess |

A wrong guess: a year of 53 weeks made the weeks 18 to 52 and 1 to 17 look like a run from 1 to 52 with
a gap at 53. A seeded rolling window found it.

## Scoring a later period

Giving the factor a fallback at its latest period would also have scored 9999, a misspelt month and an
earlier year. A label is *later* only if its predecessor among the levels is the latest period.
`evaluate` appends such a label as a level that shares the latest period's parameters, so that its
table names the month that was tested.

## The kind of a term

The check that a factor stays a factor had no converse, so `age` exported as text made 3 coefficients
into 63. The operands of the earlier formula are now compared in both directions. A formula that
itself changes `age` to `C(age)` is still allowed with `--design-from`.
