# A refit omitted the period 2024M10

- **Found by:** an independent tester (a model), on the fixes to reading input: `refit_drops_tenth_ordered_period`.
- **Symptom:** 21,000 rows, not 24,000.
- **Cause:** Sorted periods save an empty order, which was never extended.
- **Fix:** An empty order takes the dataset's order of periods. Periods without padding also save their order, which
  extends to every period with the same separator, so `predict` needs no dataset.
- **Cost:** `<` refuses text that is no such period or year in those columns.
- **Test:** `tests/model/test_text_labels.py`.
