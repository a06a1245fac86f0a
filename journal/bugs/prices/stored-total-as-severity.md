# A pure premium took a stored total for the cost of one claim

- **Found by:** an earlier review by a model; it was a documented limit.
- **Showed:** A severity of a stored capped amount was multiplied by the expected count, although it was the total of a row's claims.
- **Cause:** Only a response that read `--amount` counted as a total.
- **Fix:** A response that neither weights, a divisor nor `--amount` relate to the count is refused if an evaluated row with several claims has another value than the mean cost.
- **Cost:** One more pass for such a pair. A stored total with weights or an offset, or in `export` and `tables`, which read no rows, is still taken as one claim's cost:
  its saved fit equals that of a stored mean.
- **Test:** `tests/programs/attachments/test_claim_roles.py`.
