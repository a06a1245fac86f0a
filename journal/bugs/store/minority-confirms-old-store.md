# One of three workers confirmed an old store

- **Found by.** An independent tester (a model), on the operator's tools.
- **Scripts.** `one_worker_confirms_old_store`.
- **Symptom.** A complete job answered 404.
- **Cause.** [An earlier fix](restart-needs-majority.md) trusted any worker that had a leader in the last 30 s.
- **Fix.** Such a worker only breaks the tie when exactly half of the workers with committed files have connected.
- **Cost.** A restart with fewer needs `store confirm`. Exactly half that missed the writes still confirm an old store.
- **Test.** `store/test_store_confirmation.py`
- **Later fix.** With SQLite, exactly half no longer suffice (`test_old_image_is_not_confirmed_by_a_worker_that_was_cut_off`).
  So a restart with one of two workers down needs `store confirm`, and `restart_with_one_of_two_replicas_never_serves`
  fails again. With etcd they still do, because a rolling restart must not stop jobs (J10).
