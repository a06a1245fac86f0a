# Commits that visit only the changed files

## Problem

A commit rebuilt every inventory from its delta, merged all of them, compared the result with all committed
blocks, and sorted a new snapshot. At 1.5 million files with two replicas that took 6 GiB, and single calls
(`sorted`, a garbage collection) held the interpreter lock for longer than the lease.

## Design

- **`PackedMap`** is an immutable hash table of 65,536 buckets, each one `bytes` object of JSON lines. Versions share
  their unchanged buckets, so keeping an old snapshot is free, and a difference skips all shared parts.
- **The workers' files, merged by block (`HeldCopies`), have the same encoding as the committed blocks.** A block
  to which nothing has happened is thus the same line in both, the two tables share their memory, and their difference is the
  commit's delta. No set of changed blocks is maintained across commits, so a refused commit, a dry run, a
  silent worker or a new leader has no state to repair: `HeldCopies` is a function of the inventories alone.
- Three sets remain, for rules that concern unchanged blocks: under-replicated blocks, blocks at several paths, and paths with several versions.
- **`FileTable`** keeps an inventory in columnar chunks of 32 files. A delta has an additive digest of all files,
  which the worker computes from its whole list, so it also checks the worker's own subtraction.
- Every step that takes time for each changed file runs in a thread, and uses no call that holds the interpreter lock for all of them.

NumPy arrays with an overlay of changes were not built. Paths and holders have variable lengths, every old snapshot would need
its own overlay, and merging the overlay visits all files on some nights.

## Measurements

`commit_dataset` alone, without hash samples: 800 workers, two replicas, SQLite, and 800 new files a night. One run for each
row, in CPU seconds, on a machine whose other load changed the same code's time by up to a factor of two.

| Version | Night at 40,000 | Night at 1.5 million | First commit | Its longest stall | Peak; later memory, MiB |
|---|---|---|---|---|---|
| Buckets in 256 tuples of 256; sets of identities | 0.09 | 0.42 | 125 | 5.7 | 2,508; 1,395 |
| 64 × 64 × 16 buckets; look-ups in bucket order; next snapshot derived from the copies; truncated lists | | 0.13 | 91 | 0.27 | 1,554; 1,052 |
| Columnar chunks; entries without their key; batches of 65,536; no copy of the identities | | 0.28, on shared cores | 98 | 0.26 | 1,163; 818 |

The changes of one row were not measured apart. `dataset show` takes 0.005 s, or 0.5 s with a silent worker. `--remove` adds
0.2 s for its search of the committed paths. Loading the table from the store takes 11 s.

The rules were compared with their previous code over 21,000 random commits on three workers, with their outcomes, next
blocks, members and descriptions. One differed: of two dropped blocks with the same successor, the old rule chose by the order of a set.
`tests/coordinator/test_commit_histories.py` keeps the full computation as its oracle.

`benchmarks/nightly.py emulated --cores 4 --files N --etcd`, one run for each size, 15 minutes apart on a busy machine, with a
tracer in the coordinators. The code predates the cached comparison of two versions and the removal of the schema rule's lists of keys,
which held about 250 MiB in a first commit; neither was measured afterwards.

| Files | First commit, s | Night: median (worst) of five, s | Leader's CPU time in a night, s | Longest stall: night; first commit, s | Peak memory, GiB |
|---|---|---|---|---|---|
| 40,000 | 11 | 0.77 (1.05) | 0.47 | 0.07; 0.17 | 0.99 |
| 1,500,000 | 290 | 2.00 (2.20) | 1.52 | 0.35; 1.49 | 2.46 |

This misses the limits of 1.3 times, 0.5 s and 2 GiB. In a night, the index and the rules took 0.16 s against about 0.05, and the
threads that find the new blocks and create the stored result 0.42 s against 0.08, which includes their waits for the interpreter lock.
The rest was not profiled. Of the first commit, 235 s were its hash exchanges.

## Wrong guesses

- **Copying 65,536 pointers is free.** A copy or a comparison of a tuple touches the reference count of each item, which is a cache miss for each bucket.
- **The order of a set does not matter.** The rules of a first commit took 55 s in the order of a set and 18 s in that of the
  buckets, together with the other changes of that row. Freeing 1.5 million `Change` objects in path order took 2.3 s in one call.
- **A thread is enough.** Encoding the outcome of a first commit, 268 MB, held the interpreter lock for 3.4 s. Lists now end at 50,000 files.
- **Only the commit stalls.** The first scan's 800 whole inventories blocked the event loop for longer than a
  client's 12 s. A connection now defers a large inventory, and one is indexed in each iteration.
- **An incremental list is the whole list with the parent's entries added.** The property test found two retries that changed the snapshot:
  a listed or a removed name that was only a further copy of a committed block.

## Not done

[leader-memory.md](leader-memory.md) and [settled-blocks.md](settled-blocks.md) close the misses above.

- A worker that reconnects sends its next changed inventory whole, and the leader indexes one inventory in one step.
