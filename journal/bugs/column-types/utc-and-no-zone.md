# UTC conflicted with no time zone

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `utc_conflicts_with_no_zone`.
- **Showed:** A pure premium was refused, and the deviance test was null.
- **Cause:** The zones None and UTC were compared by name.
- **Fix:** They are one reading.
- **Cost:** None. Dates and local timestamps, and booleans and numbers, are one reading in a deviance test too
  (`end_to_end/columns/test_column_types.py`). A change from or to text gives none: a result does not show whether `01` and `1`
  merged.
- **Test:** `programs/test_pure_premium_frames.py`.
