# The comparison left out its conditions

- **Found by** an independent tester (a model), on the report: `comparison_curve_omits_bands`,
  `comparison_omits_covariance_type`.
- **Symptom:** Omitted bands and clustered errors were not stated.
- **Cause:** The page lacked the notes of one fit's page.
- **Fix:** Both pages use `list_omitted_inputs` and `describe_inference`.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
