# A full queue took up to a fifth of the leader's loop

- **Found by:** `benchmarks/leader_memory.py`.
- **Showed:** With 1,000 jobs, the admission took 10 to 20% of the samples of the event loop.
- **Cause:** It sorted and visited all open jobs twice in each tick, and once for each job that opened, paused or closed.
- **Fix:** Jobs that were not admitted stay in a sorted list, which is visited only while the smallest of them may be admitted, or while jobs share a delay.
- **Cost:** None. While eight jobs are delayed, all queued ones are still visited.
- **Test:** `tests/coordinator/core/test_admission.py` counts the visits, and compares the order of random schedules with that of a full visit.
