# The column cache and its memory

Figures are ns per row of the main job (32 cached bytes per row), on one core of a shared virtual
machine.

## Page faults cost more than decoding

The first compiled decoder took 160–177 with a cache and 96–115 without, and the difference was system
time. A page that the guest has not used recently also faults in the host.

| First touch of 32 MB | ns/row |
|---|---|
| `np.empty` per column (4 KiB pages) | 15–18 |
| Arrow's mimalloc pool (huge pages) | 1.3–1.6; once 8.9 |
| `mmap` with `MADV_HUGEPAGE` | 1.4–1.5; once 9.6 |
| Huge pages that the host must also supply, seen as system time while decoding | 50–130 |

Huge pages remove the guest's faults but not the host's. Arrow's pool was the first choice, but it
returns freed memory to the kernel, so even streaming refaulted (1,100–3,500 faults per 8 million
rows, against about 45 with purging disabled), and it cannot reserve memory. Its purge delay can be set
only by an environment variable before pyarrow is imported.

`blocks/memory.py` is therefore a small best-fit pool over huge-page regions that keeps what is freed.
`BlockReader.reserve_memory` faults regions in when a scan finds new files. It decodes nothing, and it
moves the cost out of the fit without removing it. Fresh processes, alternately:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Cold decoding without a reservation | 38 | 87 | 116 |
| Cold decoding after a reservation | 33 | 43 | 39 |
| The reservation | 49 | 2 | 108 |

48 million rows took 1,465 MiB of cache in 1,600 MiB of pool, and the process peaked at 1,763 MiB. So
the main job's 50 million fit the default of half of a 4 GiB machine.

## Unit of caching

An entry is one column of a segment: a row group, a part of a large one (at most 2²⁰ rows and 256 MiB
over all columns), or several small ones. One row group of 60 million rows and 543 MB streamed through a
70 MiB cache at 20–22 ns per row (five columns, Snappy), and the process grew by 163 MiB, cache included.

A request for at most half of a segment decodes and caches only its own rows, so threads and hedged
tasks do not repeat each other's work. The cost: if the boundaries move between fits, those rows are
decoded again.

## Eviction

LRU has no hits when passes repeat over more data than the cache holds. Never evicting keeps a share,
but a dataset that nobody fits any more would stay for ever. The cache admits a column only in place
of entries that have not been used since that column was last offered. With room for 3 of 30 blocks,
passes decode 30, 27, 27, 27 blocks, and a new set of three decodes 3, 3, 0 (`tests/blocks/test_reader.py`).
Blocks whose files are gone are dropped first.

## A cache on disk: rejected at first

[columns-on-disk.md](columns-on-disk.md) reverses this. `experiments/disk_cache.py` at release 0.3.0, 8 million rows, three runs:

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Save, without `fsync` | 46 | 10 | 8 |
| Load and check, from the page cache | 5 | 3 | 2 |
| Decode, from the page cache | 65 | 36 | 31 |
| Load and check, evicted from the guest's page cache | 47 | 7 | 6 |
| Decode, evicted from the guest's page cache | 42 | 38 | 37 |

Loading is much faster than decoding when the disk is: 6 ns per row is 5 GB/s, which is probably the
host's cache. At 1.2 GB/s the 32 bytes would take 27 ns, about as long as decoding. It would save at
most 1.5 s on the first fit after a worker restarts, and would help data that exceeds memory on a fast
disk. It cannot help a cold fit, a loaded fit or a night's new files, and it would add 8–46 ns to the
first of those. It also needs 1.5 times the data's disk space, and puts a second copy of the rows in
the state directory. Reconsider it if data that exceeds memory becomes the main job.

## A reservation that missed its first region

Cold fits on a new cluster took 0.63 s, but 0.35 s after a restart with saved hashes. `perf` showed
44% of the workers' time in the kernel's zeroing of pages. A scan's read of a footer had mapped the
pool's first region, and the reservation counted those 64 MiB although none was faulted in. Small
allocations no longer map the first region. Main job, 20 million rows, seconds through the CLI:

| Start of the fit | Before | After |
|---|---|---|
| 1.5 s after the commit | 0.69, 0.67, 0.75 | 0.47, 0.35 |
| At once | 0.68, 0.66, 0.79 | 0.77, 0.91, 0.41, 0.82 |

A fit that starts at once still shares its core with the reservation, whose cost probably depends on
whether the host must supply the pages. Making allocations wait for the reservation gave 0.53, 0.47
and 0.44 s, but 0.61 and 0.72 against 0.41 and 0.82 when run alternately, so it was not adopted.

## The reservation belongs to the commit

The reply to a scan without a job, such as a commit's, now waits up to 5 s for the reservation. A
fit's own scan does not wait. Main job on shared cores, three clusters each, not alternately:

| Seconds | Cold fit | Its first exchange | Loaded fit | Commit |
|---|---|---|---|---|
| The fit races the reservation | 1.01, 0.94, 1.67 | 0.64, 0.58, 1.01 | 0.35 | 0.13 |
| The commit waits | 0.60, 0.58, 0.58 | 0.25, 0.26, 0.23 | 0.36 | 0.07 |

The commit's time depends on whether the host must supply the pages; in the second run it evidently did
not. Reserving the whole cache at start-up, before any data is known, was rejected: it would take half
of a machine's memory for a dataset of any size.

The opposite mistake was at start-up. On one-core machines with 4 GiB, a restarted worker took 8–15 s to
connect, and reserved 2 GiB first. It now waits 1 s and reserves the rest while it serves.

## Eviction after a takeover

On those machines the cache holds 64 million rows, and a worker has 50 million of its own. Once earlier
takeovers had filled the cache, each moved block was decoded twice (1.9 s in each of two exchanges),
because a column was admitted only at its second offer. The runner now tells the cache which blocks
the active jobs read, and the others are evicted at once. The rule above still applies among active
blocks, so a repeated scan keeps its share. A larger default capacity was rejected: only 1 GB of page
cache is left already.
