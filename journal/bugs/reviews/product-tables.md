# The page and the tables had two bases

- **Found by** an independent tester (a model), on the report: `product_of_numbers_differs_from_tables`.
- **Symptom:** With `age * power` the bases were 94% apart.
- **Cause:** The tables left the product out of the base.
- **Fix:** A product of up to 100,000 cells is a table of the same decomposition. A larger one stays a variable.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
