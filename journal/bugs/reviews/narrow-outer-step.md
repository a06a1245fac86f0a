# A table lacked a narrow outer step

- **Found by** an independent tester (a model), on results: `log_bands_omit_lowest_step`.
- **Symptom:** From a result file, the table of `floor(log10(density))` began at 10, so lower densities were 20% too
  high.
- **Cause:** The nearest probe beyond the end was 0.1% of the range away, which is beyond the whole step.
- **Fix:** Three nearer points are probed too.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
