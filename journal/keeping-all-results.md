# Keeping all results

0.6.0 deleted a model's results after 100 nights, because five years of 50 models exceed etcd's default quota of 2 GiB.

`python -m benchmarks.store_capacity DIRECTORY --nights 365 --models 50` ran once on one etcd member, on a busy machine. It saves 18,250
results of 60 coefficients on 800 workers, each with 465 kB of JSON. Five years would not fit on that machine's share of the disk, so their column is five times the first.

| | One year, measured | Five years |
|---|---|---|
| Results | 1,827 MB | 9.1 GB |
| Jobs and entries of histories | 12 MB | 59 MB |
| The dataset's logs | 32 MB | 160 MB |
| etcd's file | 1,857 MiB | 9.1 GiB, of the 13.6 GiB that are usable |
| A new leader's read of the records | 0.93 s | About 4.7 s |

| Option | Decision |
|---|---|
| A quota of 16 GiB | Yes. etcd allocates only what it uses. It recommends at most 8 GiB, and no store above 2 GiB was tried |
| Compress a night's results against its first | Not built. They share the list of new blocks and the digests of contributions, but the deletion or damage of one result would then affect 49 others |
| A bound by age | No. It is a deletion that nobody has stated |

A backup needs as much memory as its size, so that grows too. The histories are indexed by model, since a run reads each several times.
