# Axes distorted charts

- **Found by** an independent tester (a model), on the report: `period_levels_are_on_number_line`,
  `last_exposure_bar_is_too_tall`, `pure_premium_axis_names_claim_count`.
- **Symptom:** One month was 89 steps, the last bar 1.8 times too tall, and amounts were titled as counts.
- **Cause:** Any numbers were a scale, the last bin had no width, and the title was the fit's.
- **Fix:** Levels with a wide gap are rows, the last bin has a width, and the title follows the evaluation.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
