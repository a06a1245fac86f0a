# All component fits were decoded before their size was checked

- **Found by:** an independent tester (a model).
- **Showed:** A submission of 2 kB that named 60 wide fits took over 4 GiB. With 16, the refusal advised waiting for jobs that did not exist.
- **Cause:** The quota was checked after the last fit.
- **Fix:** It is checked after each, and a submission that no empty queue could take is `invalid_request`. Submissions reserve memory for the results that they name, and large ones are embedded one at a time.
- **Cost:** None: the limit is the former one.
- **Test:** `tests/memory/test_leader_memory.py::test_component_fits_are_not_loaded_beyond_the_submission_limit`.
