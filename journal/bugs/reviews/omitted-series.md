# Charts omitted rare and null values

- **Found by** an independent tester (a model), on the report: `interaction_omits_rare_indicator`,
  `chart_omits_null_relativity`, `comparison_omits_null_relativity`.
- **Symptom:** A rare indicator had no series, and nulls no figure.
- **Cause:** Series came from quantiles, and null has no position.
- **Fix:** A short axis has every value, null is a series and a row, and the chart's note has its figure.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
