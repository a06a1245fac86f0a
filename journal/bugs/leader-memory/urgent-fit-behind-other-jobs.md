# An urgent fit waited behind other jobs' messages and writes

- **Found by:** `benchmarks/leader_memory.py`, [at full size](../../leader-memory-account.md#at-full-size).
- **Showed:** A fit that takes 0.7 s on the idle cluster took 2.9 s in the median, and up to 8.8 s.
- **Cause:** Workers compute by priority, but each of its five exchanges queued behind the messages of seven other jobs. And the result of 2,000 parameters held the lock on writes for dozens of transactions, 5 to 7 s on a busy machine.
- **Fix:** For 3 s after a job has requested an exchange, only two jobs of a lower priority run. A large result's chunks are staged one transaction at a time, and other writes pass between them.
  The store's head lists them until the last transaction, so a crash or a cancellation leaves none.
- **What failed:** The first limit had no 3 s. A test of resumption showed that a blocked urgent job then held back all but two others.
- **Cost:** Lower priorities get fewer of the gaps beside an urgent job. That was not measured on real workers.
- **Still open:** About one urgent fit in a hundred takes over 5 s. Only the benchmark shows that.
- **Test:** The last two tests of `tests/coordinator/core/test_admission.py`, and `test_other_writes_pass_between_the_transactions_of_a_large_result` in `tests/store/test_large_writes.py`.
