# A worker's cache ignored what the machine had left

- **Found by:** [the run on 800 machines](../../eight-hundred-machines.md). It was known issue K45 of 0.6.0.
- **Showed:** With the default `cache_bytes`, each of two workers on one machine counted on half of its memory, and 43 were killed. A model with 2,000 parameters also needed 900 MiB beside a full cache.
- **Cause:** The cache's size was fixed at the start, and matrices were outside [the account](../../worker-memory.md).
- **Fix:** Matrices are working memory, which evicts the cache. With each measurement, a core also limits its cache to what it has, plus its share of the machine's available memory, less a reserve.
  The reserve is 384 MiB on a machine with 4 GiB, and at least 1/32 of a larger one. The cache grows again when the memory returns.
- **Cost:** The worker that fills its cache first keeps it while it is idle, since only a task measures. A limit that two workers share through one cgroup is not seen, so those still need `cache_bytes`.
- **Test:** `tests/memory/test_working_memory.py::test_cache_shrinks_while_other_processes_have_its_memory`. It replaces the measurements. No real machine was exhausted.
