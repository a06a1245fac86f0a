# A float32 on an edge of seven digits changed its saved price

- **Found by:** an independent tester (a model), on the fixes to reading input: `saved_float32_band_changes_price`.
- **Symptom:** A 0.4.0 fit predicted 9,101 claims on its rows, not 7,603.
- **Cause:** The new match of float32 values with long constants also applied to saved fits.
- **Fix:** A column that an earlier fit compares with such a constant is a legacy column, which is widened to float64.
- **Cost:** Not measured.
- **Test:** `tests/compatibility/test_legacy_columns.py`.
