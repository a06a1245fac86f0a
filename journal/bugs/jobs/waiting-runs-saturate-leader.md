# Waiting runs saturated the leader

- **Found by:** an independent tester (a model): `waiting_runs_saturate_leader`.
- **Showed:** With 32 runs of 200 models, the first was unfinished after 120 s. It now ends in 20 s on a loaded machine.
- **Cause:** Each of 6,200 waiting models sorted its history four times a second.
- **Fix:** A model waits for an event of the earlier run. Each run checks its own jobs for a delay four times a second.
- **Cost:** None.
- **Test:** `test_waiting_models_do_not_poll` in `tests/coordinator/runs/test_model_jobs.py`.
