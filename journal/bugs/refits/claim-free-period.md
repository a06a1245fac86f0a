# A claim-free period was judged by row counts and exposure

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `claim_free_period_of_aggregated_rows_is_merged`: a month without 800 claims was merged.
  `claim_free_period_ignores_offset`: 3.9 expected claims were refused as 116.
- **Cause:** The expected claims were the period's exposure times the other periods' rows with a claim per exposure.
- **Fix:** They are the previous fit's predictions for the period's rows, over the size of one claim. That size is 1 for
  counts with a dispersion of 1. Otherwise it is the smaller of the mean of the rows with a claim and the variance of
  the total over its mean.
- **Failed:** The variance of the period's own rows. A Tweedie model with an offset gives rows of tiny exposure tiny
  claims, so 3 expected claims became 11.
- **Cost:** One more pass over all rows, only on a night with a claim-free new period; not measured.
- **Tests:** `test_claim_free_period_of_aggregated_rows_is_refused`, `test_claim_free_period_is_judged_with_its_offset`.

An independent tester (a model) of the fix found that weights in days turned one expected claim into 300
(`claim_free_period_counts_weights_as_claims`). Pearson's dispersion now shows whether a row is one claim, in any unit.
It does not set the size itself, since a poor fit of aggregated rows inflates it.

That alone merged a month of overdispersed totals again, as a third tester found. It now applies only if most rows have
no claim, and the share of such rows bounds the size of a claim in every case (`end_to_end/commits/test_faulty_deliveries.py`).

An independent tester (a model), on the core, found that overdispersed counts of fleets got a claim size of several, so that a
month without its 35 claims was merged (`claim_free_period_of_sparse_cells_is_merged`). An integer response is now a count if a tenth of
the rows with a claim have exactly 1 (`test_claim_free_month_of_overdispersed_fleets_is_refused`). The cost was not measured.
Tweedie responses are exempt (`integer_amount_refuses_new_period`).
