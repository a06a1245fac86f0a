# A combination of fits counted an exposure or a claim count twice

- **Found by:** an independent tester (a model): `unit_exposure_is_ignored_for_offset`, `technical_price_counts_claims_twice`, `product_export_keeps_claim_count_offset`.
- **Showed:** A price proportional to the square of the exposure; a technical price of 19 instead of 199; a total of 17.2 million instead of 9.1.
- **Cause:** Three modules recognised the roles. Two of them matched only `log(column)` or the frequency's exact response, and took everything else as harmless.
- **Fix:** `model/design/claim_roles.py` has the rules that need no rows. It lists the offsets that cannot hold an exposure (lookups and conditions, or any offset of a quotient), and treats every other as one that may. `premium_roles.py` keeps only the checks on rows.
- **Cost:** `log_claims` and `log_sum_insured` leave the same evidence in a saved fit, so both are refused until the response states its unit, as `I(amount / claims)` does. A model with `exposure` whose offset has a prediction with another exposure is refused too.
- **Test:** `tests/programs/attachments/test_claim_roles.py`.
