# A label that a spreadsheet had converted took a default

- **Found by:** an independent tester (a model): `csv_band_saved_as_date_gets_default`, `predict_lookup_default_silent`, `lookup_localized_date_keys`, `graph_label_case`.
- **Showed:** `2-Jan` for the band `1-2` got 0.105 instead of 0.294, and `DERBY` became an area without rows.
- **Cause:** Keys, graph labels and scored cells each had their own short list of conversions.
- **Fix:** All three use `expressions/spreadsheet_forms.py`, with English, French and German month names. Graph labels are also compared without case, width and a final period.
- **Cost:** Not measured. Keys of only letters and digits skip the pattern.
- **Test:** `tests/results/test_coverage.py`.
