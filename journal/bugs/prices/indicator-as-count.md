# An indicator of claims was taken for their count

- **Found by:** an independent tester (a model): `probability_is_taken_for_claim_count`, `indicator_weights_pass_total`.
- **Showed:** The probability of `claims > 0` times a severity with the exposure `claims` gave 0.63 of the amounts. A total with the weights `claims > 0` gave 1.59.
- **Cause:** Both rules compared the names of the columns that an expression reads.
- **Fix:** They use only the columns to which it is proportional.
- **Cost:** None.
- **Test:** `test_probability_of_a_claim_is_not_the_exposure_of_a_severity` and `test_export_refuses_a_severity_of_a_stored_total` in `tests/programs/attachments/test_claim_roles.py`.
