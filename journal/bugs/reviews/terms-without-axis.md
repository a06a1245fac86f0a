# Conditions and dates had no axis

- **Found by** an independent tester (a model), on the report: `yes_no_term_moves_base`,
  `curve_hides_interaction_with_condition`, `spline_of_date_has_no_curve`.
- **Symptom:** The base was at a value that no policy has, and curves were missing.
- **Cause:** Curves were evaluated only on numeric columns.
- **Fix:** `derive_columns` makes conditions and arguments of bases columns. A curve names any term that it omits.
- **Cost:** not measured.
- **Test:** `tests/results/test_prices.py`.
