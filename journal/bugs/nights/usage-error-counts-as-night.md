# A call with a usage error made earlier nights count as delayed

- **Found by:** An independent tester (a model), on clients and the operator's tools. Scripts:
  `usage_error_refuses_later_nights`.
- **Showed:** After a failed call for the night `test`, a correct night got `stale_parent`.
- **Cause:** The call's record stayed, although it had committed nothing.
- **Fix:** A first call that exits with 2 empties its record, and an empty record is no later night. Deleting it was
  rejected: the next incremental night would skip that delivery. The refusal of a delayed night now names the later one.
- **Cost:** None.
- **Test:** `tests/end_to_end/nights/test_nightly_script.py`.
