# A 0.3.0 model of a boolean partition could not be refitted

- **Found by:** an independent tester (a model), on the operator's tools: `upgrade_refuses_boolean_partition`.
- **Symptom:** "renewal had text in the earlier fit and has numbers now".
- **Cause:** That release saved no type for such text, and the dataset now takes boolean from the pandas metadata.
- **Fix:** A saved column without a type whose labels are `True` and `False` is text.
- **Cost:** Not measured.
- **Test:** `tests/end_to_end/test_legacy_boolean_partitions.py`.
