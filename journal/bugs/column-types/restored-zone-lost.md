# A delivery in another zone made INT96 of 0.4.0 unreadable

- **Found by:** an independent tester (a model), on the fixes to reading input: `restored_zone_lost`.
- **Symptom:** After the commit, fits that read the column were refused.
- **Cause:** The zone was restored only if the delivered files named it too.
- **Fix:** The committed files alone decide it, unless they have no values. The delivery converts or is refused, as in a
  new dataset.
- **Cost:** Not measured.
- **Test:** `tests/datasets/test_schemas.py`.
