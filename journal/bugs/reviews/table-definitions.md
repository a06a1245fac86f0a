# Tables omitted definitions and levels

- **Found by** an independent tester (a model), on clients: `tables_hide_definition_of_named_term`,
  `tables_give_default_to_zero_relativity`.
- **Symptom:** Scoring by the table was up to 209% off.
- **Cause:** Only the name of a term was written, and a level without a logarithm was dropped.
- **Fix:** `note` defines each name, and such a level has a row without an estimate.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
