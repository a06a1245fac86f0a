# A store that unfinished jobs had filled had no way out

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `full_store_cannot_cancel`.
- **Symptom.** `cancel` answered 507, and `delete` 409.
- **Cause.** Only writes without records used the reserve.
- **Fix.** A cancellation uses it too. Retention also survives a full store.
- **Cost.** Not measured.
- **Test.** `store/test_full_store.py`
