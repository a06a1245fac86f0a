# The cache of levels kept refused labels

- **Found by:** a review of the design, and an independent tester (both models).
- **Showed:** Each refused fit with a factor on the policy number kept 355 MiB, and the eleventh passed 4 GiB.
- **Cause:** The cache held 1,024 entries of any size.
- **Fix:** It holds 64 MiB, and no summary beyond the limit of levels.
- **Cost:** It keeps the levels of about four factors of 100,000 levels. Further ones take an exchange again.
- **Test:** `tests/memory/test_leader_memory.py::test_cache_of_levels_evicts_by_bytes` and `test_labels_beyond_the_level_limit_are_not_cached`.
