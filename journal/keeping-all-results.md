# Keeping all results

0.6.0 deleted a model's results after 100 nights, because five years of 50 models exceed etcd's default quota of 2 GiB.

The steps of `python -m benchmarks.five_years DIRECTORY` ran once, one by one, on four cores of a machine whose load was one to three times its cores. The store got 91,500 results of
60 coefficients, each with the manifest of 800 workers and 506 kB of JSON, with their jobs, runs and 1,831 snapshots. Its logs of assignments were omitted. The timed nights have 50 models and two workers.
SQLite was written night by night, and one etcd member from its backup. An earlier run wrote one year directly to etcd, which took 1,857 MiB.

| | A new SQLite store | Five years, SQLite | Five years, etcd |
|---|---|---|---|
| The file | | 8.9 GiB | 9.1 GiB, of the 13.6 GiB that are usable |
| From a coordinator's start until it serves (its CPU time) | 3.2 s (2.8) | 7.2 s (7.6) | 16.9 s (8.6) |
| Three nights | 3.3, 3.4, 3.8 s | 5.4, 4.8, 4.4 s | 14.7, 13.4, 10.5 s, under twice the load |
| The leader's CPU time in them | 2.9, 2.7, 2.9 s | 4.6, 3.8, 3.6 s | 6.4, 5.5, 5.0 s |
| The leader's memory | 318 MiB | 704 MiB | 695 MiB |
| The status; the metrics | | 0.05 s; not measured | 0.12 s; 0.22 s |
| A backup | | 84 s, with 582 MiB of memory | Stopped after 12 minutes, at about a third |
| A restore | | Not measured | 31 minutes to 96%, with 2.6 GB of etcd's own memory |

The size was as extrapolated, but [backups and restores failed](bugs/store/backup-holds-all-results.md). The restore then lost its lease, so a script wrote the remaining entries.
A backup of etcd is slow: a page of 64 small records took 0.24 s, probably because etcd visits all remaining keys for each. Three members and a failover were not measured at this size.

| Option | Decision |
|---|---|
| A quota of 16 GiB | Yes. etcd allocates only what it uses. It recommends at most 8 GiB |
| Compress a night's results against its first | Not built. They share the list of new blocks and the digests of contributions, but the deletion or damage of one result would then affect 49 others |
| A bound by age | No. It is a deletion that nobody has stated |

The histories are indexed by model, since a run reads each several times.
