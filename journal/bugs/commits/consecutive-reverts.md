# Two reverts in a row doubled a restated export

- **Found by:** an independent tester (a model): `two_reverts_double_restated_month`.
- **Showed:** 4,000 rows of 2,000.
- **Cause:** Each revert was examined alone. The file that the first had restored was gone, and the delivery named nothing of the second.
- **Fix:** `select_reverts` merges a revert with each earlier one whose restored block it drops.
- **Cost:** The correction after several reverts needs `--remove`, unless its own glob matches the restored files.
- **Test:** `tests/datasets/scenarios/deliveries.txt`.
