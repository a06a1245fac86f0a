# The pure premium accepted a leak

- **Found by** an independent tester (a model), on clients: `pure_premium_accepts_leaked_snapshot`,
  `pure_premium_accepts_leaked_frame`.
- **Symptom:** A Gini of 0.14 on data without an effect.
- **Cause:** The check compared only conditions.
- **Fix:** A severity model from a later snapshot, a larger frame or the evaluated data must exclude the evaluated
  claims. A smaller frame may be a subset of the training rows, which its digests cannot show, so it gets only a
  warning.
- **Cost:** not measured.
- **Test:** `tests/end_to_end/test_result_outcomes.py`, `tests/programs/test_pure_premium.py`.
