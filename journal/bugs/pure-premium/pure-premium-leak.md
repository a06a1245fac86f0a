# The pure premium accepted a leak

- **Found by** an independent tester (a model), on clients: `pure_premium_accepts_leaked_snapshot`,
  `pure_premium_accepts_leaked_frame`.
- **Symptom:** A Gini of 0.14 on data without an effect.
- **Cause:** The check compared only conditions.
- **Fix:** A severity model from a later snapshot, a larger frame or the evaluated data must exclude the evaluated
  claims. A smaller frame may be a subset of the training rows, which its digests cannot show. So a log-link
  fit of a frame saves its 512 smallest hashes of claims, and an evaluation tests whether the severity model had more
  of the evaluated claims than the frequency model, beyond the matches that equal values give by chance.
- **Later:** The sample missed small overlaps, and [digests](leak-without-evidence.md) replaced it.
- **Cost:** About 5 kB in such a result, and one more pass over the frame.
- **Test:** `tests/end_to_end/jobs/test_result_outcomes.py`, `tests/programs/review/test_pure_premium.py`.
