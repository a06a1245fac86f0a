# A pure premium changed the prices of an earlier severity model

- **Found by:** an independent tester (a model), on the fixes to reading input: `pure_premium_mixes_legacy_columns`.
- **Symptom:** 3.26 million were expected, not 2.07.
- **Cause:** The product had only the frequency model's `legacy_columns`.
- **Fix:** It also has those that the severity's terms read.
- **Cost:** Two models that need different orders or zones of such a column are refused.
- **Test:** `tests/compatibility/test_legacy_columns.py`.
