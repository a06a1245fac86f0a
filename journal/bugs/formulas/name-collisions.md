# A name stood for two things

- **Found by** an independent tester (a model), on clients and the report: `named_factor_has_zero_exposure`,
  `evaluate_ignores_by_column`, `tables_have_two_rows_for_one_level`.
- **Symptom:** Exposures were 0, `--by` added no table, and a level had two rows.
- **Cause:** Factors, columns and labels were identified by their text.
- **Fix:** A factor takes its own table, the column is `I(name)`, and a `missing` label that prints as another level
  is refused.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`, `tests/notebook/test_table_labels.py`.
