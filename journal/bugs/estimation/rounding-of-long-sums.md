# The certificate omitted the rounding of long sums

- **Found by:** An independent tester (a model), on statistics. Scripts: `hessian_rounding_breaks_fit_with_start`,
  `hessian_rounding_breaks_standard_errors`, `hessian_rounding_breaks_rare_reference_level`,
  `score_rounding_breaks_drift_on_sorted_claims`.
- **Showed:** A drift of 2.4 standard errors against a bound of 0.0004, and standard errors 4.8% off, on accepted
  designs.
- **Cause:** A table entry was one sequential float64 sum over a whole task. Equal addends round in one direction, so
  its error reached 1e-10. No bound had a term for it.
- **Fix:** Partial sums move to compensated totals after 16,384 addends, and replies merge pairwise.
  `programs/newton/rounding.py` carries the remaining error into every certificate. If it prevents the proof, later
  rounds flush after 128 rows. The roundings outside the partial sums are an allowance, not a count. The merging of
  equal rows in a layout and the local powers of a spline have no term of their own.
- **Tried:** Multiplying the score's error by the largest row norm refused fits with one saturated outlier of 1e12. Rows
  whose norm exceeds 1e5 times that of one event are therefore assumed to carry no information for that term.
- **Cost:** Plain kernel, 58 parameters, best of seven: 8.3 ns a row before, 9.8 after, and 18.8 with precise sums. A
  whole fit of those 8 million rows stayed at 0.9 s of CPU. A refit that needs precise sums reads all rows.
  The kernel over cells went from 2.6 to 3.1 ns a row.
- **Test:** `tests/programs/newton/test_rounding.py`.
