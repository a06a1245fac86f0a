# A named term hid the table of its column

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `named_missing_factor_hides_table`.
- **Showed:** `--by fuel` was ignored, or two tables had one name.
- **Cause:** A term with the name and expression of a column counted as its table, although it merges nulls.
- **Fix:** The table of the column is `I(fuel)` whenever a factor has its name.
- **Cost:** Not measured.
- **Test:** `results/test_prices.py`.
