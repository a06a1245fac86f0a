# A Gaussian strength stops at e³² times its start

- **Found by:** The comparison of wide and dense forms, in 5 of 200 random models.
- **Showed:** With `C(fuel, credibility=auto) * sum_insured`, the slopes' strength was always 2.37e15, and a coefficient up to 0.56 standard errors off. A refit gave the right one.
- **Cause:** A round could change a log strength by at most 32, and a Gaussian fit has one round.
- **Fix:** A strength may rise without limit until it has reversed. Without the limit on a fall too, 12 of 60 models with a redundant term and 2 billion claims were refused: rounding errors made the lowest strength look best.
- **Cost:** None. A Gaussian strength still cannot fall below e⁻³² times its start.
- **Test:** `test_directions_that_only_the_penalty_determines_have_one_result`.
