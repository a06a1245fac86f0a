# `fit --previous` applied the exposure twice

- **Found by:** an independent tester (a model), on the core.
- **Shown:** `previous_fit_applies_exposure_twice`: from `claims` with an exposure to `I(claims / exposure)` with weights, on
  unchanged rows, `rate_change` was +28.5%. The coefficients are equal.
- **Cause:** The previous model got the new response and weights, but its means stayed in the unit of its own response.
- **Fix:** They are multiplied by the previous divisor over the new one. A divisor is that of a quotient. If the totals have
  other names, it is the weights that replace the other model's exposure, offset or divisor.
- **Rejected:** Giving the previous model the new exposure, which fails for months against years and for an offset. The
  ratio of the two weights, which fails for weights of recency.
- **Cost:** One more computed column on a night that changes the form. Not measured.
- **Test:** `tests/programs/test_response_units.py`.
