# Columns outside a Delta table's schema hid repeated rows

- **Found by:** An independent tester (a model), on outside formats.
- **Scripts:** `protocols/hidden_delta_column_hides_repeat`.
- **Symptom:** A retried append was committed after a rewrite had materialized row ids.
- **Cause:** Files were described and hashed with all of their stored columns.
- **Fix:** A live file lacks its writer's own columns. See also `bugs/delta/dropped-delta-column.md`.
- **Cost:** None known.
- **Test:** `tests/blocks/delta/test_delta_logs.py`.
