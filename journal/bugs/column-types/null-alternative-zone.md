# `fillna` lost its zone in a file of nulls

- **Found by:** independent testers (models), on connectors and on the fixes to reading: `filled_date_depends_on_files`.
- **Symptom:** A comparison or hash of `fillna(zoned, date or local time)` depended on the division into files.
- **Cause:** An entirely null operand had no type, so the other was not converted to its zone.
- **Fix:** Such a column has the zone of the model's type. A saved hashed holdout changes in those files.
- **Cost:** Not measured.
- **Test:** `tests/model/test_time_alternatives.py`.
