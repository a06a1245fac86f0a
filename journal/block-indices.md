# Blocks by integer index, and checkpoints

## Problem

At 1.5 million files, the first fit took over 100 s after a restart of all coordinators, and 20 to 45 s after a third of the workers had left
or returned. A night that removed a month took 13 to 15 ordinary nights. The profiles had no single cause: the change log's replay,
the inventories, the merge of the copies and the plan each visited every file in Python, with its 32-character id as the key.

## Design

| State | Was | Is |
|---|---|---|
| Holders and owners | Two dictionaries of sorted hashes | Arrays by a dense block index. A block has the number of its set of holders |
| A plan | A queue of block ids, and parts of JSON text | An array of workers by index. A part is a list of indices. Python sees only the blocks that leave a choice, and many of those as bundles of one group |
| A snapshot, and the merged copies | 65,536 buckets of JSON lines | Sorted NumPy and Arrow columns that versions share, and a dictionary of at most 65,536 changes |
| Sets of identities; the index of paths | Sorted runs, or those buckets | A sorted array and a dictionary of changes |
| A connection's first inventory | All files | The groups of about 256 files whose digests differ from the coordinator's last copy |
| A restart | Read the log and all inventories | Reads two checksummed files, and then what has changed |

Only the two primary tables have a checkpoint. The holders, the plan and the merged copies are derived from them again, so none of
those can be stale. The block table counts only if the store's history has its revision. The saved files are only the base of a
delta, which must yield the worker's digest of all its files. Each plan is checked against the snapshot's row count and digest.

A commit gives the files of one series (`protocol.file_series`) with equal holders to one worker, and later files to the owner of their series.

| Option | Outcome |
|---|---|
| A matrix of holders by block | Not built. One file on every worker would widen it to 800 columns |
| One pool of entries, and an array of entry numbers for each snapshot | Not built. Threads would share a mutable pool, which would need its own collection |
| Columns in shards by id | Not built. A night's 800 ids touch nearly every shard |
| Owners by rendezvous hashing, without state | Not built. With 50 files for each worker, the largest load would be about 1.4 times the mean, by calculation |
| A worker's files in Arrow | Not built. All 800 lists change each night, so they stay in chunks, which now have a digest and their ids as bytes |

## Measurements

`benchmarks/emulated_scale.py --etcd`: 800 emulated workers and 1.5 million files. The machine's 32 cores had a load of 20 to 70, and other
work shared the pinned ones. The releases ran one after the other, not alternately. Only row counts are checked.

| Seconds | 0.5.0 | Now |
|---|---|---|
| Restart until the first fit, 12 cores | 123 (15 + 107) | 16.3, 13.3, 12.9 (10 to 13, + 2.4 to 3.3) |
| The same on 4 cores | 111 | 20.4, 22.1, 26.7; the last two with a sampler running |
| The first fit after 267 workers leave | 19.4, 26.4, 31.2 | 1.26, 1.40, 1.39, 1.60, 1.55 |
| After their return | 43.5, 50.2, 45.6 | 1.40, 1.55, 1.51, 1.61; 5.2 beside a first commit and tests on the same cores |
| A night that removes 24,000 files | 12.1, 10.0 | 1.93, 2.36, 3.73 |
| An ordinary night of the same runs, median | 0.83 | 1.13, 1.13, 1.59 |
| The leader's CPU time in those nights | 0.65 to 0.81 | 0.75 to 0.97 |
| `dataset create`, CPU time | 50, 82, 95 | 18 to 29 |
| The first commit, CPU time | 114, 145, 153 | 125, 140, 136 |
| The leader's peak after the first commit, GiB | 1.2 to 1.3 | 1.6 to 1.7 |

The first column's first runs had the earlier emulator, which sent its whole inventory again on each connection. One run of 0.5.0 on SQLite
stopped at about half of the workers after its restart; the cause was not examined.

| Step alone, CPU seconds in one process | Before | Now |
|---|---|---|
| Loading the block table, and the workers' files | 11 for the table, in [block-tables.md](block-tables.md) | 0.33 for both |
| Indexing the owners, and the holders | 10.6 for the holders, in [incremental-plan.md](incremental-plan.md) | 0.36, and 1.2 |
| The first plan, and the check for new files | 35, in the same entry | 0.59, and 0.32 |
| Merging the copies | 28, in [leader-memory.md](leader-memory.md) | 2.0 to 2.6 |
| A first commit of 400,000 files, without hash samples | 14.5 | 7.2, 7.8 |
| Its removal of 24,000 files | 4.5 to 5.7 | 0.64 to 0.94 |
| Its rolling window; the longest stall in that | 0.25 to 0.37; 4 ms | 0.08 to 0.11; 5 to 13 ms |
| Its full list, without decoding | 1.6 by proportion, from [commit-time.md](commit-time.md) | 0.3 to 0.4, after subtracting an ordinary night of that run |

Three changes were not timed alone: the lending of absent workers' parts in arrays, the checksum's shortcut for a commit's changes, and the
early start of a refit whose commit removes up to 65,536 files.

## Wrong guesses

- **The restart's time was all per file.** About 60 CPU seconds remain at any number of files: 12 Python processes import their modules, and
  2,400 TLS handshakes cost both ends. The leader's work that depends on the files is 3.1 s.
- **Any order suits a greedy choice.** Indices follow the workers' lists, and in that order the largest load was 18% above the mean.
  Blocks now take turns by hash, or by group.
- **Idle work after a restart is harmless.** The merge of the copies took a third of the first fit's profile. It now waits for a pending submission.

## Not done

- The restart is 7.5 to 9.5 times as fast, against a target of 10. Relays that start before the coordinator's imports are the next step.
- A removal takes 1.7 to 2.3 ordinary nights, against a target of 2. It passes over its blocks about twelve times, and its result lists each.
  Every third month also merges the table, which takes 0.6 s.
- Any removal still rewrites the hash index's runs in idle time, which takes 2 to 3 s.
- The hash exchanges still take most of a first commit. A paused worker's rows, and datasets with worker-local paths, still take Python code for each file.
