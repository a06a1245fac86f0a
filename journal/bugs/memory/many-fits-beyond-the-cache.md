# Workers ran out of memory with many fits beyond their cache

- **Found by:** [the run on 100 machines](../../night-on-100-machines.md), at commit a0a3379d.
- **Showed:** Each worker had 4 GiB, the default cache and 440 million policy-months, a tenth more than the stated limit. Its own segments exceeded the cache, and its disk cache was full.
  Twenty clients fitted new formulas while a night was delivered. After about 2.5 minutes the kernel had killed 76 of 100 workers, and the others had peaks of 2.9 to 3.6 GiB. The jobs were delayed.
  Release 0.6.0 passed the same case with at most 3.25 GiB, so this is a regression.
- **Cause:** Not known. The workers kept building segments during the load, and four survivors had 39 to 72 threads.
- **Fix:** None yet.
- **Test:** None yet. It has not been reproduced on one machine.
