# The tables of a product misdefined a named term

- **Found by:** an independent tester (a model): `product_tables_misdefine_named_term`.
- **Showed:** The severity's bands had the definition of the frequency's term of that name.
- **Cause:** The two fits' definitions were merged by name.
- **Fix:** The severity's term is renamed wherever the frequency uses its name otherwise.
- **Cost:** None.
- **Test:** `tests/results/export/test_workbook_rules.py`.
