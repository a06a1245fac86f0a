# A period's first claims make the next delivery deviate

- **Found by:** an independent tester (a model), on histories, as a lead.
- **Shown:** A month had few claims in the previous fit, and a correct delivery to it broke the delivery limit.
- **Cause:** The limit allows for the noise of the delivery, but not for that of the previous fit.
- **Fix:** None. A saved fit has no covariance. The refit's covariance would give a new month an unbounded allowance, so that
  missing claims would pass. This was reasoned, not tried.
- **Test:** `test_delivery_to_a_month_that_had_one_claim_passes`, which is expected to fail.
