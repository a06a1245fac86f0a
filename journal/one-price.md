# One price through every route, or none

## Problem

A rate review found that the query, the workbook and combined models agreed with `predict` on clean data, and gave other prices for
ordinary column types and model forms. In each case the code listed what is wrong, and accepted the rest.

## The query's types

| Option | Result |
|---|---|
| Add each reported type to the list of rejected ones | The reports already had five more, among them domains and `HUGEINT` |
| Accept only the one type of the fit | It would refuse a float postcode that the fit itself declared as text, and dates in place of ISO text |
| List the accepted types of each kind, with one conversion for each (chosen) | The differential test, 42 drawn models of 21 kinds of column, finds no row with two prices |

- `pg_typeof(COALESCE(x, NULL))` gives a domain's base type in PostgreSQL, and is valid in DuckDB. An enum has its own name in PostgreSQL, so the query looks it up in `pg_type`, which DuckDB also has.
- All type tests are columns of one subquery. With a scalar subquery for each use, two numeric columns already needed six.
- The first version took 3.8 to 4.4 s instead of 0.33 s for 2 million rows in DuckDB. Any join before the lateral stages, even that inside the view `pg_type`, keeps DuckDB from turning
  them into projections. The test for an enum and the join that detects an existing prediction column now follow the stages, and the query takes two to three times as long as before.
- `posix/CET` avoids PostgreSQL's abbreviation, but DuckDB does not know it. `Europe/Brussels` works in both.
- DuckDB rounds `TIMESTAMP_NS` up in `CAST`, in `date_trunc` and in a cast to `DATE`. Only its text keeps the day.
- A wrong guess: the 1,802 columns of a spline product were not bound values. The query with 62 bound splines failed with the same number, which is that of its sum's references.

## Roles without rows

`evaluate` compares an offset with the claim count in the rows. `export`, `tables` and the parser have only saved fits, in which
`offset = "log_claims"` and `offset = "log_sum_insured"` are the same. So the design must state the unit: by `exposure`, or by a response that is a quotient.

A severity without any offset or exposure, such as `cost ~ cover`, at first stayed accepted, as the usual model of a table with one row for each claim. The saved fit of a
stored total is the same document, so it [must now state its unit](bugs/prices/stored-total-as-severity.md) too.

## Changed later

These were first left as documented limits: [the nearest row beyond a curve](bugs/prices/tables-beyond-a-curve.md), [an overflow in PostgreSQL](bugs/prices/postgresql-overflow.md),
and [the longest gap of a cycle](bugs/formulas/cycle-with-several-gaps.md).
