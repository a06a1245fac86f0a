# A float32 of seven digits was another level than its decimal

- **Found by:** an independent tester (a model), on statistics.
- **Symptom:** `predict` gave the float32 12345.67 the fallback.
- **Cause:** Its label is 12345.669921875, since only six digits were shortened.
- **Fix:** Labels stay as they are, so saved levels do too. A label without a level takes the one with the same shortest
  decimal, and a new fit merges the two. That needs a float32 whose exact value has ten digits or more: 1048576.25 is
  also a decimal of its own, and becomes 1048576.2 only in a float32 column of `predict`. Labelling by the stored type
  was rejected, because a widened float32 would leave its level.
- **Cost:** Not measured.
- **Test:** `tests/model/test_exact_numbers.py`.
