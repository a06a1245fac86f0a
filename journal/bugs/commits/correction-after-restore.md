# A correction followed a snapshot that a restore had discarded

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `restored_incremental_night_has_no_remedy`.
- **Symptom.** The printed remedy, a new key, got `stale_parent`.
- **Cause.** The parent was the night's last recorded snapshot.
- **Fix.** It is the last one that the store has, including that of an earlier release's pending result.
- **Cost.** Not measured.
- **Test.** `end_to_end/nights/test_nightly_script.py`
