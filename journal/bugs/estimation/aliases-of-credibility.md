# Rounding decided the directions that only credibility determines

- **Found by:** An independent tester (a model), on statistics. Scripts: `hessian_rounding_breaks_credibility_errors`,
  `credibility_slopes_are_refused_as_ill_conditioned`.
- **Showed:** `C(region, credibility=K) * year` had errors 6.5% off, or was refused as ill-conditioned.
- **Cause:** The levels add up to the intercept, and their slopes to `year`. The exact information is zero along those
  aliases, and its rounding error competed with K.
- **Fix:** `model/design/aliases.py` finds the aliases from the design. The quadratic model uses only the sums of
  independent columns, and factorizes square roots by QR where adding the penalty would lose it.
- **Cost:** Not measured.
- **Test:** `tests/programs/newton/test_rounding.py`.
