# Two products with a total passed the check of the severity's unit

- **Found by:** an independent tester (a model), in [that check](stored-total-as-severity.md).
- **Showed:** A severity of totals with the frequency's own exposure was exported at 2.82 times the amounts. A total was also accepted as the third fit, after a probability and a count.
- **Cause:** Any exposure counted as the claim count. Each later fit was compared only with the first, which may be binomial.
- **Fix:** The exposure must be the count. A later fit is also compared with the first one that is not binomial.
- **Cost:** Those products are refused.
- **Test:** `test_export_refuses_a_severity_of_a_stored_total`, `test_export_refuses_a_total_after_a_probability_and_a_count`.
