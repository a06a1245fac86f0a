# CSV predictions lacked an index of consecutive ids

- **Found by:** an independent tester (a model), on clients and connectors: `predict_csv_drops_named_index`.
- **Shown:** The output had no `policy_id`.
- **Cause:** pandas stores a `RangeIndex` only in the metadata.
- **Fix:** CSV output has a column for each named one whose length is the row count.
- **Cost:** Not measured.
- **Test:** `test_csv_predictions_keep_a_named_index`.
