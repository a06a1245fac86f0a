# A pure premium took a stored total for the cost of one claim

- **Found by:** an earlier review by a model; it was a documented limit.
- **Showed:** A severity of a stored capped amount was multiplied by the expected count, although it was the total of a row's claims.
- **Cause:** Only a response that read `--amount` counted as a total.
- **Fix:** A response that neither weights, a divisor nor `--amount` relate to the count is refused if an evaluated row with several claims has another value than the mean cost.
  `export` and `tables` read no rows, and the saved fit of a total equals that of a table of single claims. They now ask for the unit: a divisor, an exposure, the count
  as the weights, or the condition that the count is 1. A binomial fit on either side needs none.
- **Cost:** One more pass for such a pair. A saved severity of a table of single claims must be fitted again to `I(amount / 1)` before a product is exported.
  Weights of the claim count are the statement that the response is a mean, so a total with those weights is still multiplied.
- **Test:** `tests/programs/attachments/test_claim_roles.py`.
