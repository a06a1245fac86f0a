# An unrelated fit counted as a published night

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `unrelated_fit_refuses_first_night`.
- **Symptom.** The first night broke every limit against a severity model.
- **Cause.** Without records, every saved fit counted.
- **Fix.** It counts only with a compact manifest, which the script writes, or a name that differs from the night's only
  in digits.
- **Cost.** An unrelated fit with a compact manifest still counts.
- **Test.** `end_to_end/nights/test_nightly_script.py`
