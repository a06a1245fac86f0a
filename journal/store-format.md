# Five years of snapshots in 2 GiB

The load is 1,826 nights over 40,000 files with UUIDs in their paths, two replicas, and 2% of the
files changed each night.

| Option | Size after five years |
|---|---|
| Each snapshot whole, compressed | 2.24 MB measured for one, so 4.1 GB |
| Content-addressed chunks | Not built: with 2% of the files changed at random, a chunk of 100 blocks is unchanged with probability 0.13 |
| Differences, with a checkpoint when replaying them would cost twice the block count (chosen) | 202 MB |

`python -m benchmarks.store_capacity` on etcd 3.4.23 also gives 281 MB of results and 24 MB of
committed identities. The file has 525 MiB, 26% of the quota. Results are now the largest part: a
random assignment of 40,000 blocks to 800 workers costs most of each one's 154 KB.

| After five years | Median s | Worst s |
|---|---|---|
| Open | 0.07 | 0.09 |
| Load the latest snapshot | 0.22 | 0.29 |
| Load 1.5 million committed identities | 0.50 | 0.58 |
| Save a job | 0.005 | 0.026 |
| Finish a job | 0.021 | 0.098 |
| Next-night commit | 0.67 (0.48 of CPU) | 1.07 |

The commit is slower here than the 0.24 to 0.33 s of CPU in `commit-rules.md`, measured on a store a
few nights old. The difference has not been profiled.

## The compression window

A 128 MiB window with long-distance matching was expected to matter for repeated rounds. At this size
it does not: ten rounds (3.1 MB) compress to 154,086 bytes with it and 152,556 without, because one
round fits in the default window of 2 MiB. It stays for rounds larger than that, which were not
measured.

## etcd's memory

etcd keeps every Raft entry in memory and in its log until `snapshot-count` entries have been
applied, 100,000 by default, whatever has been deleted or compacted since. A write here is up to
1 MiB. One member of 3.4.23, one key overwritten with 50 kB and compacted (a database of 12 MB):

| `snapshot-count` | Resident MiB after 6,000, 12,000, 18,000 and 24,000 writes | Directory |
|---|---|---|
| 100,000 | 666, 1,291, 1,953, 2,593 | 1,234 MiB |
| **1,000** | 639, 676, 708, 674 | 440 MiB |

The rest is the 5,000 entries that etcd always retains for a slow follower.
