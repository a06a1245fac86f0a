# The page rounded figures away

- **Found by** an independent tester (a model), on the report: `per_unit_relativity_rounds_to_one`,
  `broken_limit_equals_its_bound`.
- **Symptom:** A factor of 3.14 was "1" per unit, and a limit was broken at "3.00, against 3.00".
- **Cause:** The count of digits was fixed.
- **Fix:** It follows the size of the effect, or the distance from the bound.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`, `tests/results/test_refit_section.py`.
