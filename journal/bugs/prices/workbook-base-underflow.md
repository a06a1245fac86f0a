# The workbook's base underflowed to 0

- **Found by:** an independent tester (a model): `workbook_base_underflows_to_zero`.
- **Showed:** The base was 0 for a trend of 50% a year.
- **Cause:** The base was that of the year 0.
- **Fix:** A variable whose effect at its mean exceeds 30 is centred. A base or a relativity that still leaves the range of a float is refused.
- **Cost:** None.
- **Test:** `tests/results/export/test_workbook_rules.py`.
