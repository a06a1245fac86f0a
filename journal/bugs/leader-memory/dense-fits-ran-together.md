# Eight fits of 2,000 parameters exhausted the leader

- **Found by:** an independent tester (a model).
- **Showed:** Eight fits of 1,999 parameters on two workers took over 4 GiB. One takes about 1 GiB.
- **Cause:** The admission counted jobs, whatever their size.
- **Fix:** Each job reserves its estimated peak in [the account](../../leader-memory-account.md) before each step, and waits while that does not fit.
- **Cost:** Fits of over about 1,500 parameters run one at a time.
- **Test:** `tests/memory/test_leader_memory.py::test_fits_of_1999_parameters_compute_one_at_a_time_beside_a_small_fit`, and `tests/memory/test_memory_account.py`.
