# The tables scored a later period by one rule for two terms

- **Found by:** an independent tester (a model): `tables_merge_period_with_shrunk_factor`.
- **Showed:** With `period(quarter)` in one term and a shrunk `C(quarter)` in another, the rounded query priced the next quarter at 2.064, and `predict` at 3.339.
- **Cause:** Both factors became one axis. A time factor stayed separate only from a factor with a fallback.
- **Fix:** It stays separate from every factor of its input that has no order of periods (`results/merged_factors.py`).
- **Cost:** Such a model has two tables for that column.
- **Test:** `tests/results/export/test_sql_models.py`, `test_tables_score_a_later_period_by_the_rule_of_each_term`.
