# The repeated run of a delivery without a name was refused

- **Found by:** an independent tester (a model): `repeated_unnamed_run_is_refused`.
- **Showed:** `stale_parent`, and no result file.
- **Cause:** A repetition was recognized only by its name.
- **Fix:** The delivery is applied to its stated parent. If that gives the next snapshot, it is a repetition. A repetition with a
  wrong `--expect-rows` is now refused, with or without a name.
- **Cost:** Such a request loads two snapshots.
- **Test:** `tests/datasets/scenarios/deliveries.txt`.
