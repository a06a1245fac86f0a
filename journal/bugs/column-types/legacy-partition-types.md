# A refit of a 0.3.0 fit read a partition with another type

- **Found by:** an independent tester (a model), on the operator's tools: `upgrade_changes_partition_holdout`,
  `upgrade_refuses_boolean_partition`.
- **Symptom:** `hash(branch)` selected another holdout, and a factor of digits or booleans was refused.
- **Cause:** That release saved no type for them, and the dataset now takes one from the pandas metadata.
- **Fix:** A partition column among a saved fit's `untyped_columns` gets the type of its spelling, which the refit saves.
- **Cost:** One more exchange in a job with such a fit; not measured.
- **Test:** `tests/end_to_end/earlier_releases/test_legacy_partition_types.py`.
