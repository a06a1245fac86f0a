# A stalled log blocked the event loop

- **Found by:** An independent tester (a model), on stress and access. Scripts: `stalled_log_hangs_coordinator`.
- **Showed:** A coordinator hung once its log's pipe was full.
- **Cause:** The event loop wrote each line itself.
- **Fix:** `log_output.py` writes in a thread. A line waits up to 1 s for it, so that an audit line still precedes its
  response; after that, lines are queued, and then dropped and counted.
- **Cost:** A thread switch for each line; not timed.
- **Test:** `tests/test_node.py`.
