# Sums of small integers that matched by chance were taken for totals

- **Found by:** an independent tester (a model), on the fixes to reading input: `csv_false_totals`.
- **Symptom:** 1% of small tables with many empty cells were refused.
- **Cause:** An exact match in one column of ten distinct values was conclusive.
- **Fix:** It is conclusive if one row is the grand total, or if random rows would have such sums with an estimated
  probability of at most 1e-5.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_csv_totals.py`.
