# One LRU cache, one cache file format, one queue of idle work

## Problem

Seven bounded caches had their own eviction code: columns, their rejected keys, shared samples, levels,
snapshots, a pool's divisions, and borrowed block ids. Compiled code, scan records with hash samples, and block
results had three checksum formats, and the warm-up record had none. Only two of the four were replaced
atomically, and all were readable by other users. Four kinds of idle work each tracked their own tasks.

## Decisions

**`lru.LruCache`.** `cachetools` was not tried: its `LRUCache` has no lock and does not expose the order of use,
which the column cache's admission rule needs ([column-cache.md](column-cache.md)). That rule stays a layer on
top. The encoded rows of `RowCache` are not an LRU cache: they end with their job, and refuse rows when full.

**`cache_files`.** The header has 64 bytes, so a mapped payload is aligned to a cache line. A key seeds the
checksum, so an outdated file and a damaged one are the same miss. Only a node's small records are synced ([restarts.md](restarts.md)); compiled code used to be.
Compiled code keeps the default permissions, since one user may compile it for another. The store's revision
file is not a cache, and keeps its durable format.

**`worker.idle.IdleQueue`.** Work is serial, so that two builds never need their memory at once, and yields to
jobs by its tasks' rank ([priority.md](priority.md)). The memory reservation and the prefetch bypass the order:
a commit's scan waits for the reservation, and would otherwise wait for a whole warm-up. The replicas' sums are
keyed by their request. Keying them by `get_purpose()` looked natural and is wrong: it is `"round"` for every
model, so one model's refit would cancel another's sums.

## Measurements

Microseconds per call; medians of 40 alternating runs in one process, on a loaded machine.

| Operation | Before | After |
|---|---|---|
| Column cache: hit; insertion | 1.44; 2.66 | 1.49; 4.16 |
| Shared cache: hit; insertion | 0.96; 1.69 | 0.90; 1.57 |
| Block result of 20 kB: load; save | 22.7; 119 | 22.6; 106 |

An insertion into the column cache takes two more locks, once for each decoded column of a segment. It took
5.1 µs with a separate look-up and removal of the rejected key. Separate processes for the two versions varied
by a factor of two, and showed nothing.

The source was expected to shrink, and grew by about 90 lines. The replaced loops had three to ten lines each,
and private files, atomic replacement, the removal of abandoned files and keyed replacement are new.
