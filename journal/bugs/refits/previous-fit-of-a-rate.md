# `fit --previous` applied the exposure twice

- **Found by:** an independent tester (a model), on the core.
- **Shown:** `previous_fit_applies_exposure_twice`: from `claims` with an exposure to `I(claims / exposure)` with weights, on
  unchanged rows, `rate_change` was +28.5%. The coefficients are equal.
- **Cause:** The previous model got the new response and weights, but its means stayed in the unit of its own response.
- **Fix:** They are multiplied by the ratio of exposures, offsets or weights that turns one response into the other in
  most rows with a claim. Divisors are candidates too, and decide if no ratio fits (`previous_fit_skips_annual_rate`,
  `previous_fit_skips_trended_response`, from a third tester).
- **Failed:** Deriving the factor from the models' syntax. A second independent tester (a model) found weights of recency
  taken for a divisor (`previous_fit_converts_two_rates`, `previous_fit_drops_constant_of_rate`).
- **Cost:** One more pass on a night that changes the response. Not timed.
- **Test:** `tests/programs/refit/test_response_units.py`.

A fourth tester found that a loading such as `amount / 0.8` then counted as a unit (`divisor_hides_rate_change`), and a rate with an
offset as a total (`offset_converts_equal_rates`). Both are fixed (`end_to_end/refits/test_response_conversions.py`).
