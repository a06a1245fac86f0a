# Queued jobs bound their designs

- **Found by:** an independent tester (a model).
- **Showed:** 91 waiting fits with two factors of 95,000 levels passed 3 GiB. Behind 60 such fits of priority -1000, the submission of an urgent fit got no response in 30 s.
- **Cause:** A job ran its program up to its first uncached exchange before it was admitted. With cached levels that is the whole binding, in the thread pool that the store uses.
- **Fix:** The first step follows the admission, and the binding follows a reservation for its labels.
- **Cost:** A model that only its program refuses is now refused when its turn comes, and not while it is queued.
- **Test:** `tests/memory/test_leader_memory.py::test_queued_job_does_not_bind_its_design_from_cached_levels`.
