# `evaluate --by` omitted the nulls of a factor with a `missing` level

- **Found by:** An independent tester (a model), on clients. Script: `evaluate_ignores_by_beside_missing_level`.
- **Showed:** Beside `C(broker, missing='A')`, `--by broker` added no table.
- **Cause:** The factor's own table counted as that of the column, although it merges rows.
- **Fix:** A `missing` label is treated like a fallback.
- **Cost:** Not measured.
- **Test:** `tests/results/test_prices.py`.
