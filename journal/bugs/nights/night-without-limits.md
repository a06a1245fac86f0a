# A night was published without limits beside published ones

- **Found by.** An independent tester (a model), on the store and the nightly script.
- **Scripts.** `night_names_skip_limits`, `missing_night_records_skip_limits`.
- **Symptom.** A rate change of -50% was published.
- **Cause.** Only a night with a hidden record and an earlier name counted.
- **Fix.** Saved fits count if no record does, and a later night sets the limits if no earlier one is published. A night
  cannot commit after one whose name sorts later.
- **Cost.** Names must sort in time order.
- **Test.** `end_to_end/nights/test_nightly_script.py`
