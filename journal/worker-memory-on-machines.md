# A worker's memory on real machines

## The question

[Many fits beyond the cache](bugs/memory/many-fits-beyond-the-cache.md) got 76 of 100 workers killed. One machine has shown a probable cause, but never the kills: it has no
hard limit for each worker, and too little memory for enough workers with 400 million rows to hedge each other's tasks.

Do workers with 4 GiB survive that load after the fix, while the code before it is killed on the same machines? Every job reaches every worker, so a worker's load
does not depend on their number. Twelve workers in three zones are the smallest cluster in which a late worker's rows have several replicas.

## The method

Each of 12 workers had one core, 4 GiB, the default cache, a disk cache of 4 GB, and 425 million policy-months with two replicas. Each night added 1%.
Both commits ran the same steps of `benchmarks/machines/cases.py` on the same files: the first commit, the first fits of 50 models, two nights of those, and a night of one model
while 20 clients fitted new formulas for three minutes. The fixed commit then ran a second such night, during which one worker was paused for 70 s.
A worker's private memory was sampled every second. Each case ran once.

## The figures

**The kills were reproduced, and the fix ended them.**

| | e316af87, before the fix | 8c841836 |
|---|---|---|
| Workers that the kernel killed | 5 of 12 | None |
| The largest private memory, GiB | 3.7, just before a kill | 3.0; with the pause 3.2 |
| The largest resident memory, with mapped files, GiB | Not read | 3.45 |
| The first commit, s | 82 | 83 |
| The first fit, s | 2.8 | 3.6 |
| The first fits of 50 models, s | 90 | 121 |
| Two nights of 50 models, s | 26.3; 26.5 | 25.5; 28.3 |
| A night among 20 clients, s | 9.5 | 34.8; 7.4 |
| The clients' fits | They did not end | 56 in 215 s; with the pause 44 in 220 s |

All 410 saved results passed `verify`, and those of equal rows and models agree within 0.0011 standard errors. None was recomputed.

The clients got 0.26 fits per second, where a worker's 3 s for one allow about 0.33. The first fits of 50 models and one night among clients were slower than before.
The probable cause is that a worker which is short of memory now evicts segments and runs its started tasks to their end. That was not traced, and each figure is of one run.
