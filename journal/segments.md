# Stored sums by segment, and the cost of a small file

## Problem

In 0.3.0 a worker kept one cache file of up to 40 kB for each block and model, under a silent cap of
512 MiB. A small file cost 0.2 ms in every night and 2 ms in a full pass.

## Which blocks share a segment

| Option | Verdict |
|---|---|
| By a prefix of the block's hash | Not built. Each new file would invalidate a segment |
| Content-defined cuts in path order | Not built. 2% new files spread over the order invalidate nearly all, and so does a takeover |
| **Immutable segments that list their members** | A task takes the largest stored segments within its rows, and groups the rest in order |

The choice depends only on the task and the store, so it is deterministic, but not independent of
history: a lost store changes the rounding. The property test finds agreement within 1e-11.

- Only ranges under 32,768 rows share an entry, up to 32 or 65,536 rows. If one leaves, the others are
  read again. Subtotals of 32 segments are rebuilt from their members without a read.
- New, old and borrowed blocks never share a segment. A pool assigns small ranges by their hash, and a
  worker reports its own small blocks to a new leader, since a split segment is useless.
- Remaining cost: when a fit's measured speeds move small blocks to a replica, the next refit reads them.
- Level totals are stored by label, so a new label no longer changes their key.
- The cap is gone. A disk with under 256 MiB free logs `sums_not_stored`.

## Each change alone

CPU time per file of 50 rows, in one process on a loaded machine. The first two "before" figures are
those of the issue, and were not measured again.

| Step | Before | After |
|---|---|---|
| Stored round | 200 µs | 20 µs, half of it the `stat` that confirms the file |
| Full pass | 2,000 µs | 490 µs, 70% of it decoding |
| Scan without a change | 21 µs | 7.4 µs; `stat` alone takes 3.1 |
| Scan with a change | 19 to 28 µs | The same: it rebuilds the inventory and saves all records |
| A commit's hashes of a new file | 3,500 µs | 290 µs |

We expected the sums to dominate. After segments, hashing did: it decoded each column of each file
alone. The first commit of 40,000 files took 108 s on 4 shared cores. Files are now decoded together
unless a column needs a conversion or a digest.

A first commit of 200,000 files of 10 rows had not finished after 20 minutes. The list of search hashes
was converted and summed for each file; it now is for each merged batch.

With 4 workers on 4 shared cores, `cluster up` with that commit then took 100 s. Three nights each read only
their 8 new files, in 4.4 to 6.5 s, and agreed with a dense fit within 4e-6 standard errors.

## A night of 40,000 files against 1,000

| | 1,000 | 40,000 | Ratio |
|---|---|---|---|
| Full manifest, two runs | 0.31, 0.37 s | 0.92, 1.13 s | 3.0, 3.0 |
| Compact manifest | 0.33 s | 0.68 s | 2.0 |

The full block list costs 0.4 s. The goal of 1.5 is missed: workers still use 2.9 core-seconds, about half
for the 800 new files by the figures above. The next steps are a scan that updates the inventory by its
changes, and one read of each new file.

## Not done

One read for both hashes and sums. A new small file is decoded twice, for 0.3 ms each time.
