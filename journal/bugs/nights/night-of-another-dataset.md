# The first incremental night of another dataset was refused

- **Found by.** An independent tester (a model), on the operator's tools.
- **Symptom.** It got `stale_parent`.
- **Cause.** Its parent was the preceding night's snapshot, of the former dataset.
- **Fix.** The last published night of another dataset, and all nights before it, give no parent.
- **Cost.** Not measured.
- **Test.** `end_to_end/nights/test_nightly_script.py`
