# Any divisor of a response hid an exposure in the offset

- **Found by:** An independent tester (a model), who tried to break the rules of exposures and claim counts. 0.6.0 refused the case.
- **Showed:** With `I(amount / price_index) ~ offset(log(years))`, `predict(burn, exposure=1)` kept the offset, and half a year cost a quarter of a year.
- **Cause:** The new rule took every divisor for the unit of a rate.
- **Fix:** A divisor states the unit only if it is 1, has the weights, or is the count that the frequency predicts.
- **Cost:** A rate without weights and with a numeric offset is refused for `exposure=1`.
- **Test:** `test_divisor_that_is_no_unit_hides_no_exposure`.
