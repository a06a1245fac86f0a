# A replaced, rolled back or branched Iceberg table needed no statement

- **Found by** an independent tester (a model): `iceberg_replaced_table_needs_no_rollback`, `iceberg_other_branch_accepted_after_expiry`, `iceberg_rollback_after_expiry`.
- **Showed:** Committed rows left the dataset without `--allow-rollback`.
- **Cause:** Any ancestry that ended after the committed snapshot counted as one that an expiry had cut.
- **Fix:** A chain of parents must reach the committed snapshot. Earlier metadata files supply the expired links.
- **Cost:** After an expiry, a listing reads earlier metadata files until it has the answer. If those are deleted too, a correct night needs `--allow-rollback`.
- **Test:** `tests/shared/test_iceberg_tables.py`.
