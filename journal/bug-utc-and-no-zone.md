# UTC conflicted with no time zone

- **Found by:** an independent tester (a model), on the fixes to results. Scripts: `utc_conflicts_with_no_zone`.
- **Showed:** A pure premium was refused, and the deviance test was null.
- **Cause:** The zones None and UTC were compared by name.
- **Fix:** They are one reading.
- **Cost:** None. A change of kind, even a lossless one, still gives no deviance test.
- **Test:** `programs/test_pure_premium_frames.py`.
