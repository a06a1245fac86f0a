# The second model's night of a rewrite was refused

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `second_model_rewrite_is_refused`.
- **Symptom.** The second of two equal calls with `--expect-rows N --remove 'm1/*'` exited 3.
- **Cause.** The glob also matched the new file, which the first call had committed.
- **Fix.** With a stale parent and a row count, `--remove` is ignored if it matches only blocks that were added after
  the parent. Such a commit can change nothing. The night passes the preceding night's snapshot.
- **Cost.** Such a commit loads the parent (not measured). A first night has no base, and needs `--parent` with the
  snapshot before the rewrite.
- **Test.** `end_to_end/test_second_model_night.py`
- **Reverted, so the refusal is open** (`xfail`). With the fix, a delayed night published a later night's rewrite of equal
  size (`late_night_gets_later_equal_rewrite`, 0.82 SE). Requiring that the latest snapshot directly follows the parent
  would not suffice: if the first model skips a night, the request and the history equal those of a timely night.
