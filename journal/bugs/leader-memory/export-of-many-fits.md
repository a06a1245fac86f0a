# An export decoded any number of fits

- **Found by:** an independent tester (a model).
- **Showed:** One request with the role `read` and 120 `times` parameters took over 4 GiB.
- **Cause:** Neither the number nor the size of the results had a limit. Downloads of results and large request bodies had the same fault, for any number of clients.
- **Fix:** A request that presents results may name 384 MiB of them, and reserves memory before it loads one. Downloads and bodies wait for memory too.
- **Cost:** After a change of leader, the first request for a result of over 64 MiB reads it twice.
- **Test:** `tests/memory/test_leader_memory.py::test_export_does_not_hold_the_fits_of_any_number_of_jobs`.
