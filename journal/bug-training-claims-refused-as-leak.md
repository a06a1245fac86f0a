# A pure premium refused training claims as a leak

- **Found by:** an independent tester (a model), on the [stricter leak check](bug-leak-without-evidence.md). Scripts:
  `claims_with_capped_amounts`, `paid_claims_with_cost_column`, `separate_claims_dataset`.
- **Showed:** New rows were refused if the severity model had capped amounts, a derived cost of the paid claims, or its own dataset.
  On a frame, so was a refitted frequency model beside an older severity model. Release 0.4.0 accepted all of them.
- **Cause:** Frames were compared by their amounts, or else by every column of all claim rows. Datasets were compared only by blocks.
- **Fix:** The other numeric columns of a frame also identify its claims: all, the paid ones, or one row for each. A constant column
  does not. Every fit records its `claim_total`, and equal totals count as the same claims in two datasets, unless the severity
  model's own dataset is evaluated. On a frame, a severity model is accepted if the frequency model's manifest lists all its blocks.
- **Cost:** Equal totals are weaker evidence than digests. A claims dataset with other claims of exactly that total is accepted, as
  in 0.4.0: by chance, or after two stratified splits with different seeds. The report says that the severity model may have been
  fitted to the rows. A gamma fit with an exposure reads that column instead of the commit's statistics. Time: not measured.
- **Open:** A frame or dataset with only some training claims, and two fits of different data that 0.4.0 saved, stay refused. Their
  results cannot tell training claims from evaluated ones, since a digest or a total shows only equality.
- **Tests:** `programs/test_pure_premium_frames.py`, `end_to_end/test_pure_premium_checks.py`; each open case has an `xfail`.

A second tester (a model) found four more refusals. `paid_claims_beside_an_expense_column` and `claims_dataset_with_logarithmic_offset`
are fixed: up to eight subsets of the claims have digests, and an offset counts in `claim_total`. So is `row_per_claim_with_count_of_one`:
the count column is not compared if the frame has as many rows as the frequency model has claims.
`earlier_severity_with_compact_manifest` is open. `end_to_end/test_training_claims.py` has all four.
