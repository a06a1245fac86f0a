# A pure premium refused training claims as a leak

- **Found by:** an independent tester (a model), on the [stricter leak check](leak-without-evidence.md). Scripts:
  `claims_with_capped_amounts`, `paid_claims_with_cost_column`, `separate_claims_dataset`.
- **Showed:** New rows were refused if the severity model had capped amounts, a derived cost of the paid claims, or its own dataset.
  On a frame, so was a refitted frequency model beside an older severity model. Release 0.4.0 accepted all of them.
- **Cause:** Frames were compared by their amounts, or else by every column of all claim rows. Datasets were compared only by blocks.
- **Fix:** The other numeric columns of a frame also identify its claims: all, the paid ones, or one row for each. A constant column
  does not. Every fit records its `claim_total`, and equal totals count as the same claims in two datasets, unless the severity
  model's own dataset is evaluated. On a frame, a severity model is accepted if the frequency model's manifest lists all its blocks.
- **Cost:** Equal totals are weaker evidence than digests. A claims dataset with other claims of exactly that total is accepted, as
  in 0.4.0: by chance, or after two stratified splits with different seeds, [unless a common predictor
  differs](leak-with-equal-claim-total.md). The report says that the severity model may have been
  fitted to the rows. A gamma fit with an exposure reads that column instead of the commit's statistics. Time: not measured.
- **Open:** A frame or dataset with only some training claims, and two fits of different data that 0.4.0 saved, stay refused. Their
  results cannot tell training claims from evaluated ones, since a digest or a total shows only equality.
- **Tests:** `programs/test_pure_premium_frames.py`, `end_to_end/test_pure_premium_checks.py`; each open case has an `xfail`.

A second tester (a model) found four more refusals. `paid_claims_beside_an_expense_column` and `claims_dataset_with_logarithmic_offset`
are fixed: up to eight subsets of the claims have digests, and an offset counts in `claim_total`. `row_per_claim_with_count_of_one` is open.
An attempt ignored the count column if the frame had as many rows as the frequency model has claims. It was reverted: a third tester
(a model) showed that it accepted another split that is stratified by the other numeric columns
(`test_row_per_claim_with_only_a_stratum_in_common_is_a_leak`).
`earlier_severity_with_compact_manifest` is fixed for one refit, whose row counts show that it kept every block of the previous
snapshot. After more refits it needs the full manifest; a list of earlier snapshots in each result was not tried.
`end_to_end/test_training_claims.py` has all four.

## Why the open cases stay refused

- **Some training claims.** The severity frame is 90% of the training claims, or those with three replaced by evaluated claims, which
  is a leak. Both fits are made without the other's rows, and deciding from two summaries whether one set contains another takes
  summaries that grow with the sets. So no digest of a fixed size tells the two apart.
- **Fits of 0.4.0.** The frequency result of `claims ~ tier` depends on those two columns alone. Exchange the amounts of training and
  test claims of one tier: that result stays the same, and a severity result of the former training claims now has evaluated ones.
  Its only record of its rows is one hash of each whole column, which matches no part of the evaluated frame in either case.
