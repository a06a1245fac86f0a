# A registered model's sums could be evicted before their registration

- **Found by:** the test suite, on an overloaded machine.
- **Showed:** The stored sums of a registered model were evicted once. A refit would have read those rows again.
- **Cause:** The registration and the sums were written concurrently, and a slow disk let the sums come first.
- **Fix:** The preparation waits for the registration.
- **Cost:** One small write before a model's idle work.
- **Test:** `test_registered_model_waits_for_no_idle_work_and_is_never_evicted` in `tests/worker/test_preparation.py`, whose registration is now delayed.
