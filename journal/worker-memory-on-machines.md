# A worker's memory on real machines

## The question

[Many fits beyond the cache](bugs/memory/many-fits-beyond-the-cache.md) got 76 of 100 workers killed. One machine has shown a probable cause, but never the kills: it has no
hard limit for each worker, and too little memory for enough workers with 400 million rows to hedge each other's tasks.

Do workers with 4 GiB survive that load after the fix, while the code before it is killed on the same machines? Every job reaches every worker, so a worker's load
does not depend on their number. Twelve workers in three zones are the smallest cluster in which a late worker's rows have several replicas.
