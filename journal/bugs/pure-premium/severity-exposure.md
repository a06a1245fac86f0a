# A pure premium took any exposure of the severity model for its claim count

- **Found by:** an independent tester (a model), on the fixes to results.
- **Shown:** `severity_exposure_is_no_count`: the expected amount was 2.1 to 2.5 times the actual one.
- **Cause:** `_find_amount` did not test an exposure or a weighted divisor on the rows.
- **Fix:** It must equal the frequency's count in each row with a claim, or be an integer that exceeds that count
  neither in most rows with a claim nor in most rows without one (`programs/review/claim_counts.py`).
- **Tried:** Accepting any integer. Months of cover then passed for claims.
- **Cost:** Up to three more passes if the two counts differ; not measured.
- **Tests:** `end_to_end/test_pure_premium_checks.py`, `programs/review/test_pure_premium.py`.
- **Later find:** `annual_rate_by_months_inflates_premium`. An annual rate times months is an integer and passed for the claim count, so
  `expected` was 12 times too high. That product is now refused if it exceeds a severity count by half in most rows where both have a
  claim. This also refuses a rate beside a paid count that is mostly that much lower; a count with an exposure is unaffected.
