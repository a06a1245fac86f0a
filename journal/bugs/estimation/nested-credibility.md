# Slopes with credibility that are nested in a factor were refused

- **Found by:** An independent tester (a model), on fits. Script: `nested_credibility_slopes_are_refused`.
- **Showed:** `C(district, credibility=auto) * year + C(zone) * year` on 7 million claims was `ill_conditioned`. 0.4.0
  completed, but with strengths ten times too large.
- **Cause:** The strength alone separates a zone from its districts, so the condition number grows with the rows. The
  limit of 1e10 refused sums whose rounding error was provably small.
- **Fix:** With slopes by two factors, one exchange counts the rows of each pair of cells. A dependency that holds
  exactly in those integers is an alias, like that of the levels and the intercept. For other cases with credibility the
  limit is 1e12, and the certificate's bound on rounding decides below it.
- **Tried:** The higher limit alone. It refused the example with 74 million claims.
- **Cost:** One more pass for such a model; not measured.
- **Test:** `test_credibility_of_slopes_that_are_nested_in_a_factor` in `tests/programs/newton/test_rounding.py`.
