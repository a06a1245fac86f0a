# The leader's memory and stalls at 1.5 million files

## Problem

The leader peaked at 2.2 to 2.5 GiB against a limit of 2, and stalled for up to 1.5 s against 0.5. Only the first commit,
nights and fits had been measured. A thread that slept for 20 ms and recorded the other threads' frames when it woke late found
the calls that held the interpreter lock, and `gc.callbacks` the collections. The benchmark gained the other operations, three of
which were worse: a full manifest, a list without `--incremental`, and the removal of a month.

## Changes

| Change | Gain alone |
|---|---|
| Hash runs of 8 MiB or more are copied to a file without a name and mapped. Their pages are released after each use, and the filters stay in memory | 645 to 127 MiB for the process with only the index. A night's comparison: 0.021 to 0.020 s |
| The core's holders and owners in arrays | 419 to 102 MiB |
| `HeldCopies` divides many changes by partition, so that each bucket is written once; paths are in a `KeyIndex` | About 55 to 28 s; 45 MiB by calculation |
| A first commit reads its blocks by bucket, with one decode for each, and keeps no list of ids | 230 MiB by calculation |
| Log entries have compressed batches of blocks | Loading a checkpoint took 0.3 GiB and stalled for 0.24 s; neither shows now |
| A full manifest keeps its sorted runs encoded, and its finished parts compressed | Peak 2.15 to 1.63 GiB, and 1.50 with the row above |
| `TruncatedList` instead of `heapq.nsmallest` | Stalls of 0.22 to 0.36 s are gone |
| A large change of the plan updates its parts in steps of their own; look-ups of removed files count toward the budget | Stall while a month is removed: 1.1 to 0.7 s. With steps of half the size, on a quieter machine, 0.11 |
| A task's bits are extended, not searched again | 65 to 30 ms of a night |
| A first plan packs its large parts in steps, and a whole inventory counts three times in the budget | Longest stall after a restart, seen by a thread: 1.27 to 0.35 s. Beside a computing thread, each NumPy call waits for the interpreter lock |
| A checkpoint that is nearly due is written in idle time | Not timed. A rolling window needs one in five years |

| Option | Outcome |
|---|---|
| Mapping the saved runs | Rejected in [hash-index.md](hash-index.md). The copy doubles the disk space, and no other process can change it |
| Reading verified pages on demand | Not built: an estimated 0.2 s for a delivery of large files. Like swap, the mapping trusts the disk |
| One index of holders for the rules and the core | Not built. The rules' index shares its memory with the snapshot, and the core cannot wait for a thread |
| A table of key prefixes instead of the search for a task's bits | 60 to 45 ms only |

## Wrong guesses

- **The stall in `create_outcome` was a collection.** Collections there took 0.07 to 0.10 s. The long call was the last sort of
  `nsmallest`, on 50,000 tuples that were scattered through the heap.
- **The first commit's 105 to 290 s were noise.** One run hashed all files twice, probably because one small file had no sampled row, which
  has a chance of 8% here. The benchmark's `dataset create`, which indexes the inventories, had not been timed at all.
- **A fallback is harmless.** A standby had no state directory yet, so its runs silently stayed in memory: 1.73 GiB against 1.21.

## Missed goals

[performance.md](../docs/performance.md#five-years-of-files) has the figures. The goals of 1 GiB, 0.2 s and 60 s are not met.

- Without a job the leader has about 1.05 GiB. By calculation, 0.23 are the process, 0.2 the inventories, 0.2 the block table as JSON
  lines, and 0.1 each the core and the hash index. A binary block table with numbered holders would save about 0.1.
- The longest stalls are the core's steps: 8,192 blocks of a hash exchange, and those of a first plan. A night needs 2,400 in one step.
- A first commit takes about 90 µs a file, of which 55 are its hash exchanges. No item there has over a fifth: planning 19%,
  turning samples into arrays 16%, merging runs 10%, receiving 9%, joining 7%. Each passes over 8,192 objects that no longer fit
  the core's cache. The next step is for a worker to send its samples as columns, and for the plan to be made in arrays.
- A full manifest of a job on an old snapshot took 29 s, and raised the peak from 1.17 to 1.54 GiB. Removing 240,000 files afterwards
  took 60 s, and raised it to 1.87. Neither stalled for 0.3 s.
