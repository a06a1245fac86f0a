# A delayed copy of a request undid a later one

- **Found by:** an independent tester (a model): `delayed_model_delete_removes_new_history`, `delayed_model_update_removes_limits`, `delayed_undo_ends_later_drain`, and the leads on `dataset create`, `tag` and a deleted job's submission.
- **Showed:** A later model was deleted with its history, a limit was removed again, and a drain was ended.
- **Cause:** Each route had its own precondition, or none.
- **Fix:** [Receipts](../../request-receipts.md), which are the default of every route that writes.
- **Cost:** One small record for each such request, for a week, and one write for a request that changes nothing.
- **Test:** `tests/coordinator/http/test_repeated_writes.py`, `tests/store/test_receipts.py`.
