# The replies of hedges were outside the leader's memory limit

- **Found by:** an independent reviewer (a model), by reading and a probe.
- **Showed:** With 400 workers and 2,000 parameters, the 195 hedges of one paused worker held 3.1 GB, against a limit of 256 MiB.
- **Cause:** The hedges of a task count only together, so the leader keeps each reply until the last one. Nothing limited their number.
- **Fix:** An exchange has at most as many hedges as fit in 64 MiB, which its job is charged for, and at least two. A task that would need more is not hedged.
  Its rows move after 4 s of silence, in tasks whose replies are added on arrival.
- **Cost:** From about 1,000 parameters on, a paused worker with 16 peers delays one exchange by 4 s. At 60 parameters the limit is over 2,000 hedges.
- **Test:** `tests/coordinator/core/test_stragglers.py::test_hedges_keep_no_more_replies_than_the_limit`.
