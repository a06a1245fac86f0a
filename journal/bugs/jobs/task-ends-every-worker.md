# A task or idle work ended workers without limit

- **Found by:** An independent tester (a model), on stress and access. Scripts: `job_ends_single_core_workers_in_turn`.
- **Showed:** Two single-core workers were killed for memory in turn, and the job went on. Idle work ran again after
  each restart.
- **Cause:** Only a pool counted attempts, and only in memory.
- **Fix:** `worker/attempts.py` saves the running tasks' counts in the state directory. Counting disconnections in the
  coordinator was rejected, since a flapping link would fail jobs.
- **Cost:** Two unsynced writes for each task; not timed. A worker without a writable state directory counts nothing.
- **Test:** `tests/worker/test_fault_isolation.py`.
