# A spline by a rare level gets no certificate beside a wide factor

- **Found by:** An independent tester (a model).
- **Showed:** `not_converged` after 200 rounds, where the dense form took 9.
- **Cause:** The proof and the step limit combined the extremes of all columns, which no row has together.
- **Fix:** After two stalled rounds the proof measures the rows with the dense fit's pass. The step limit grows fourfold after each accepted step that it shortened.
- **Cost:** One exchange for each further border of a stalled fit. The script's fit takes 30 rounds.
- **Test:** `test_extremes_that_no_row_has_together_do_not_prevent_a_certificate`.
