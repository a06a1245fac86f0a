# A layout's build exceeded a core's memory

- **Found by:** An independent tester (a model), on stress and access. Scripts: `layout_build_exceeds_worker_memory`.
- **Showed:** An idle worker took 1,800 MiB instead of the documented 1,612.
- **Cause:** Parts were sized by the machine's memory.
- **Fix:** They are also limited by the free cache and the core's allowance.
- **Cost:** Smaller parts beside a full cache, which may merge fewer rows; not timed.
- **Test:** `tests/worker/test_memory_limits.py`.
