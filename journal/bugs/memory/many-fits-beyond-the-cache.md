# Workers ran out of memory with many fits beyond their cache

- **Found by:** [the run on 100 machines](../../night-on-100-machines.md), at commit a0a3379d.
- **Showed:** Each worker had 4 GiB, the default cache and 440 million policy-months, a tenth more than the stated limit. Its own segments exceeded the cache, and its disk cache was full.
  Twenty clients fitted new formulas while a night was delivered. After about 2.5 minutes the kernel had killed 76 of 100 workers, and the others had peaks of 2.9 to 3.6 GiB. The jobs were delayed.
  Release 0.6.0 passed the same case with at most 3.25 GiB, so this is a regression.
- **Cause:** What jobs and tasks held was outside the account. Each task of each open job kept its pilot sample until the job ended, and hedges and takeovers gave a job many tasks.
  Tasks that took turns or were paused also kept their batches and unfinished samples. One killed worker had 45 open tasks of 14 jobs. On one machine, samples alone reached 1.7 GiB.
  0.6.0 has the same fault, and grew to 1.3 GiB beyond its cache in that replay. Why it survived on the 100 machines is not known. The one unexplained kill of K43 may have had this cause too, which is not proven.
- **Fix:** A core [charges its measured working memory](../../worker-memory.md#working-memory) to its account. In a shortage, it evicts retained samples, and lets started tasks end before others start.
- **Cost:** Under such a load, segments give way and are read from the disk, evicted samples are drawn again, and a short job can wait for a long task of its priority. A single job's time did not change measurably.
- **Test:** `tests/memory/test_working_memory.py`, and the case of many clients in `benchmarks/worker_memory.py`. [On 12 real machines](../../worker-memory-on-machines.md), five workers were killed before the fix, and none after it.
