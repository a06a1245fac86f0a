# `export` crashed on `fillna(log(x), 0)`

- **Found by:** an independent tester (a model): `export_crashes_on_filled_logarithm`.
- **Showed:** `OverflowError`.
- **Cause:** The filled value made negative numbers look fitted, so the range was extended through the pole at 0.
- **Fix:** A column whose extended range has a pole gets no curve, so its term is an exact `variable`.
- **Cost:** Such a term has no chart.
- **Test:** `tests/results/export/test_workbook_rules.py`.
