# Delayed jobs kept the jobs of other datasets queued

- **Found by:** An independent tester (a model): `delayed_small_jobs_block_other_dataset`. Two large jobs were a known issue. Release 0.6.0 had no account, and no such wait.
- **Showed:** While three nights of 20 models lacked a worker, no job on a healthy dataset started. Such a fit now ends in 0.3 s.
- **Cause:** A delayed job kept all of a small reservation, or a quarter of a large one, and counted as a holder that would release it.
- **Fix:** Every delayed job keeps a quarter. If a job that does not share the delay still waits, it discards its program and the sums of its exchange, also in the relays. That exchange stays open, so the reason and the timeout
  are unchanged. When it ends, its result is ignored, and the program starts again from the store. Each further discard needs a delay four times as long, so a job ends or times out.
- **Not chosen:** Letting the waiter pass idle holders has no bound: eight delayed fits of 2,000 parameters keep over 2 GiB. A trivial exchange in place of the open one would succeed beside a damaged column, and reset the timeout for ever.
- **Cost:** Such a job repeats its exchanges, and saves none for a later leader.
- **A fault of the fix:** Its first timer was a closure that referred to itself, and kept each result until a full collection. Eight large fits took 2,067 MiB instead of 940.
- **Beside it:** A job that was granted memory skipped its turn beside a suspect, which could then be charged for its crash. It now waits.
- **Test:** `tests/memory/test_memory_account.py` and `test_leader_queue.py`.
