# A correct delivery stays held after the revert of a faulty one that was judged with it

- **Found by:** an independent tester (a model): `revert_keeps_hold_after_unrun_restatement`, `uneven_fault_holds_correct_night`.
- **Showed:** Every later night was held until an acceptance. In the first script, even the reverted removal stayed held.
- **Cause:** A held removal required the files that any delivery since the published result had removed. And no figure shows which of several deliveries has changed the relativities.
- **Fix:** A removal of published files now requires only those. The second cause is **open**, and both scripts still fail: see [the decision](../../holds-of-datasets.md).
- **Cost:** None.
- **Test:** `tests/end_to_end/nights/test_held_deliveries.py`, and a strict xfail in `tests/end_to_end/nights/test_undecided_deliveries.py`.
