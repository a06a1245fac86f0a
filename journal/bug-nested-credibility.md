# Slopes with credibility that are nested in a factor were refused

- **Found by:** An independent tester (a model), on fits. Script: `nested_credibility_slopes_are_refused`.
- **Showed:** `C(district, credibility=auto) * year + C(zone) * year` on 7 million claims was `ill_conditioned`. 0.4.0
  completed, but with strengths ten times too large.
- **Cause:** The strength alone separates a zone from its districts, so the condition number grows with the rows. The
  limit of 1e10 refused sums whose rounding error was provably small.
- **Fix:** With credibility the limit is 1e12, and the certificate's bound on rounding decides below it.
- **Remains:** The example fits with 22 million claims, and is refused with 74 million. Treating the nesting as an
  exact alias needs a further exchange of exact cell counts, which was not tried.
- **Cost:** Not measured.
- **Test:** `test_credibility_of_slopes_that_are_nested_in_a_factor` in `tests/programs/test_rounding.py`; its largest
  case is `xfail`.
