# A pure premium took any exposure of the severity model for its claim count

- **Found by:** an independent tester (a model), on the fixes to results.
- **Shown:** `severity_exposure_is_no_count`: the expected amount was 2.1 to 2.5 times the actual one.
- **Cause:** `_find_amount` did not test an exposure or a weighted divisor on the rows.
- **Fix:** It must equal the frequency's count, or be a whole number, in each row with a claim.
- **Cost:** One more condition in an existing pass; not measured.
- **Open:** No fix was tried for two other finds. `claim_rate_is_refused`: `_is_claim_rate` has a fixed tolerance of
  0.01. `redelivered_month_leaks`: the leak check compares block ids.
- **Tests:** `end_to_end/test_open_pure_premium.py`.

Open: an integer exposure, such as months, still passes for a count (`end_to_end/test_open_variants.py`).
