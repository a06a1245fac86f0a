# A pure premium accepted other claims with an equal total

- **Found by:** the model that wrote [the rule of equal totals](training-claims-refused-as-leak.md), as its cost.
- **Showed:** After two stratified splits with different seeds, a severity model that had seen most evaluated claims was accepted.
  So it was for two frames if the splits were stratified by each common numeric column but the amount.
- **Cause:** The number of claims was the only evidence that two fits had the same ones.
- **Fix:** The validation of every fit of counts or gamma also records `claim_hash_sums`: for each column that is a predictor or an
  operand of one, the sum over the claims of a 16-bit hash of its value. The sums do not depend on the order, the
  numeric type, or whether a row has one claim or several. Equal totals no longer count if a common column's sums differ.
- **Regressions:** An independent tester (a model) of this fix found the same claims refused (`same_claims_refused_by_hash_sums`).
  The time that these corrections take was not measured.
  - One dataset stored a predictor as float32. Numbers are now hashed as float32, except a factor's whole numbers. So a column with
    values beyond 2**24 can still differ if only one model makes it a factor.
  - Fractional weights were rounded in each row, and a null differed from its stored `missing` label. Each column now has four sums,
    for both treatments of each, and one must agree within a relative 1e-7, which is about one claim in ten million.
- **Newly refused:** A claims dataset, or a frame without the frequency frame's amounts, in which a common predictor was recoded or
  rounded. Give the severity model a `where` that excludes the evaluated rows. This stays open (`test_claims_frame_with_other_labels`):
  equal numeric digests and different hash sums are also what another split records if it is stratified by the numeric columns.
- **Cost:** On a frame of 4 million rows with 8 predictors and 3 cores, the validation takes 0.022 s instead of 0.009 s, and the fit
  4% to 13% more CPU time. Beyond the column cache, a count model reads each batch's stored head once more, and a first gamma fit
  decodes its columns for the validation. On 12 million rows, the tester measured 0.58 s instead of 0.38 s for a first gamma fit
  within the cache, and 0.93 s instead of 0.62 s beyond it (medians of 3). Poisson fits were unchanged.
- **Open:** Models without a common predictor, and splits that are also stratified by all common ones. Their results record nothing
  else about the same columns. Hashing every column in every fit, or reading the frequency model's snapshot in an evaluation, could
  tell them apart, and was not tried.
- **Tests:** `end_to_end/test_training_claims.py`, `test_stored_rows_of_a_commit_give_the_claim_hash_sums_of_all_rows`.
  `test_evaluated_claims_of_an_equal_total_are_a_leak` has the open case. `test_a_commit_spares_the_first_fit_a_decode` now expects
  the gamma model's decode, and has a gaussian model without one.
