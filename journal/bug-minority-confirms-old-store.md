# One of three workers confirmed an old store

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `one_worker_confirms_old_store`.
- **Symptom.** A complete job answered 404.
- **Cause.** [An earlier fix](bug-restart-needs-majority.md) trusted any worker that had a leader in the last 30 s.
- **Fix.** Such a worker only breaks the tie when exactly half of the workers with committed files have connected.
- **Cost.** A restart with fewer needs `store confirm`. Exactly half that missed the writes still confirm an old store.
- **Test.** `store/test_store_confirmation.py`
