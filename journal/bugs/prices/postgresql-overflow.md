# One overflow failed a whole query in PostgreSQL

- **Found by:** an earlier review by a model; it was a documented limit.
- **Showed:** One row with 1e200 in `I(x * x)` ended the query with an error. So did an underflow, as of 1e-170 squared.
- **Cause:** PostgreSQL raises an error where IEEE 754 gives infinity or 0.
- **Fix:** A product, a quotient, a power and a sum inside an expression first compare the logarithms of their operands with the range, and give NumPy's result.
  A variable, and the argument of a polynomial or a spline, counts as 0 if it is negligible, and gives `NULL` if it is huge.
- **What failed:** With that guard on each column of a product of splines, the query had 2,244 live columns, and PostgreSQL allows 1,664. A term's
  last product of up to three numbers therefore limits its operands instead, which are shared.
- **Cost:** A query with a spline, a quotient and a product takes 0.48 to 0.61 s instead of 0.25 to 0.37 s for 2 million rows in DuckDB (CPU time of one thread, three runs each).
  A row gets `NULL` if an operand of a term's last product is beyond 10¹²⁰, or 10³⁶ with three operands.
- **Test:** `test_overflow_affects_only_its_row`, with 576 pairs of extreme numbers in seven models.
- **Regression:** An independent tester (a model) found that the guards made a query with 150 quotients exceed PostgreSQL's 1,664 columns, since it expands each `BETWEEN`.
  A stage now has at most 1,000 references (`test_many_quotients_stay_within_the_column_limit`).
