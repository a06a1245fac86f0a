# A night overtook the unsaved hold of a delayed atomic run

- **Found by:** an independent tester (a model): `atomic_run_delays_its_hold`.
- **Showed:** One model had broken its limit while another's job was delayed. The next night replaced the faulty file with the same rows, and was published.
- **Cause:** An atomic run saves all verdicts together, and a later run skips one whose files it has replaced.
- **Fix:** A model does not skip a run that has an unsaved fit of it with a broken limit.
- **Cost:** That model waits until the delayed run ends, at most for its `delay_timeout`.
- **Test:** `tests/coordinator/runs/test_model_jobs.py`.
