# An indicator passed for a claim count

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `indicator_frequency_sums_mean_costs`, `indicator_weights_pass_as_claim_count`.
- **Showed:** `actual` summed mean costs, 21% to 57% too low.
- **Cause:** A response of at most 1 was taken to prove one claim, whatever the severity weights were; and weights of 1 passed as a capped count.
- **Fix:** The severity response is the amount only if its weights are explained by the frequency model or are an
  explicit product with its count. A value that never exceeds 1 although the claims do is no count.
- **Cost:** Other prior weights of single claims are refused: their rows equal those of an indicator beside a true count.
  `I(amount / claims)` is accepted. [A later entry](ambiguous-claim-counts.md) covers stored columns beside a 0/1 response.
- **Test:** `programs/review/test_pure_premium.py`.
- **Later find:** `paid_count_is_taken_for_flag`. A paid count of at most 1 in a segment was refused as an indicator. It now passes if it
  equals a claim count above 1 in a row outside `where`, at the cost of one more query.
