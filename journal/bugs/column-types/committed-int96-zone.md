# Zoned INT96 that 0.4.0 committed was refused

- **Found by:** an independent tester (a model), on the fixes to reading input: `int96_dataset_refused_after_upgrade`.
- **Symptom:** After the upgrade, `fit`, `describe` and the next commit were refused.
- **Cause:** The stored schema lacks the zone that the files now show.
- **Fix:** The next commit that delivers the column takes the zone if the committed files agree, and otherwise sets
  `is_zone_checked`. Until then, a new fit asks the workers for the zone. Reading each file in its own zone was
  rejected: the fit would not save it.
- **Cost:** On a snapshot without that flag, a new fit that reads a timestamp without a zone has one more exchange; not
  measured.
- **Test:** `tests/compatibility/test_legacy_schemas.py`, `tests/datasets/test_schemas.py`.
