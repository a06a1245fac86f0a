# A restore into a copied state directory overwrote the original

- **Found by.** An independent tester (a model), on the operator's daily tools.
- **Scripts.** `restore_into_copied_state_overwrites_original`.
- **Symptom.** The original cluster lost a complete fit.
- **Cause.** `coordinator.toml` had absolute paths.
- **Fix.** They are relative. A file of 0.4.0 is rewritten by the next `cluster up`.
- **Cost.** Not measured.
- **Test.** `end_to_end/operations/test_local_cluster.py`
