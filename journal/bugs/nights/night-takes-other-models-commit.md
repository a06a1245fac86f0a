# An incremental night took a later night's snapshot from another output directory

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `second_model_night_gets_later_rows`.
- **Symptom.** A night had 60,000 rows instead of 40,000.
- **Cause.** A commit without changes returns the latest snapshot whatever its parent.
- **Fix.** That snapshot must be the parent or directly follow it.
- **Cost.** One `dataset show` for each incremental night. After two commits for one night, the second model needs
  `--expect-rows` or `--parent`.
- **Test.** `end_to_end/nights/test_nightly_script.py`
