# Columns on disk, and a commit that keeps its columns

## Problem

Decoding took 58% of a cold fit, 64% of a fit after a restart, and about 80% of a fit beyond the cache. It is
bound by Zstandard ([decoding.md](decoding.md)), so the remedy is to decode less often, not faster.

## Loaded, mapped or Parquet

`experiments/disk_cache.py`: one pass over the main job's 17 columns of 10 million rows, in ns per row, as median
(worst) of three alternating runs on a busy machine. Parquet has 22.3 and 4.8 bytes per row, and the columns 32 and
29. The slow disk is a model, which the script describes: this machine has no cgroup v2 `io` controller.

| Medium | Source | Independent rows | Policy-months |
|---|---|---|---|
| Page cache | Parquet | 45.9 (48.1) | 51.7 (51.9) |
| | Columns, copied and checked | 6.7 (6.9) | 7.3 (7.5) |
| | Columns, mapped and checked | 4.7 (4.8) | 5.3 (5.7) |
| | The worker's choice | 6.3 (7.1) | 7.6 (8.0) |
| This disk | Parquet | 71 (78) | 57 (62) |
| | Copied | 57 (59) | 55 (66) |
| | Mapped | 52 (62) | 56 (56) |
| | The worker's choice | 57 (67) | 57 (57) |
| 125 MiB/s | Parquet | 186 (187) | 66 (71) |
| | Copied | 256 (258) | 233 (234) |
| | The worker's choice | 211 (211) | 78 (90) |

Mapping saves 2 ns per row, and was rejected: bytes could change after their check, and a truncated file or an
I/O error would be a SIGBUS. The roofline of a copy is one read from memory and one write, about the mapped figure.
Writing costs about 20 ns per row beyond the decoding, so no task writes.

Bit-packed columns were not built. They would have 21 bytes per row, so at 125 MiB/s they would only equal Parquet
on independent rows, and still lose on policy-months.

## The choice

Each entry records what its decoding cost. A load adds that to a credit, and subtracts its wait for the device.
Without credit the worker decodes, and 2% of that time becomes credit, so a disk that has recovered is found again.
The credit is at most 0.1 s, and losing it is most of the difference between the choice and Parquet at 125 MiB/s.

- A load's whole wall time was the first idea. A restarted worker's first touch of memory took up to 140 ns per
  row on this virtual machine, which decoding pays as well, so a fast disk would have looked slow. Only waits count,
  and only if the thread has read blocks from a device.
- An average speed for each source needs both to be tried regularly, and is unknown after a restart. The credit needs neither.
- Whether to write cannot be learnt from loads, since new files are in the page cache. If the columns exceed a
  quarter of the memory, the first segment is synced, evicted and loaded, and the rest is written only if that beats decoding.

The key has the block's hash, which covers the footer and so the stored type. A column is saved as it is stored,
before any conversion to the dataset's logical type, so a change of that type invalidates nothing.

## A commit keeps its columns

A commit decodes every column of every new row to hash it, and 0.3.0 discarded them, so that unused columns would
evict nothing. Offering them to free space alone has the same effect. No work moves into the commit apart from the first
touch of the memory, which its reservation already paid on independent rows. On policy-months the reservation was a third
of what was needed, as it followed the files' size, and the cold fit paid the page faults: 1.5 to 1.9 s of 2.0 to 2.5.

It does not help a table whose columns exceed 64 bytes per row before its first model, files under 32,768 rows, rows
beyond the cache, or a dataset whose key names only some columns. Those cold fits decode as before.

A pool gave each part of a commit to the next free child, so the fit would have found most columns in another child.
Large files now go to the child that will read them, cut only at segments. Small files are still handed out on demand.

## A commit imported pandas

A profile of a worker's first commit showed 0.5 s of imports among 1.5 s: `pyarrow.array`, on a dictionary's labels,
imports pandas. The test that forbids this import covered decoding, but not hashing. It now covers both.

## What each part gains

One run each against 0.3.0, with 40 million independent rows on 4 cores, before any other change to these cases.
Keeping the commit's columns took a cold fit from 1.17 to 0.44 s (its first exchange from 0.70 to 0.01). The disk cache
took a restarted fit from 1.71 to 0.33 s, and a later streaming fit from 1.54 to 0.47. A night's commit of 2 million
rows takes 0.291 s against 0.294 (medians of three runs).

## Regressions

Separate clusters on a busy machine differed by 30% with identical code, so single fits were alternated between two
running clusters: 6 million rows, medians of seven, as a multiple of 0.3.0's time.

| `evaluate` | Poisson | `--where` | Tweedie | Binomial | Gaussian | `verify --recompute` |
|---|---|---|---|---|---|---|
| 0.94 | 0.77 | 0.98 | 1.02 | 1.09 | 1.12 | 1.20 |

- The recomputation now decodes every row, so that no cache can confirm its own error. Flat indices saved 17 of about 560 ns
  per row; smaller tiles were slower. The rest of this regression remains.
- That method hides idle work, which delays both clusters. In a series of fits on one cluster, idle work started in each gap
  between two jobs, and its batch delayed the next job's first exchanges: 162 and 164 ms per fit. It now waits until 0.3 s after
  any job's task: 145 and 154 ms. 0.3.0 took 139 and 95 in the same runs, so such series of small fits may still be slower.
- Penalties, splines, selection and inference were only compared on separate clusters, before that change. They took 1.1 to
  2.0 times as long, as did the cases above by that method, and need a quiet machine.

## Other files

The monthly layout with another seed, rewritten by Polars, was first timed at the end: 20 million rows, three alternating runs
on a busy machine. Cold was 1.7 times as fast as 0.3.0, but restarted only 1.3. After a model's first fit, the warm-up repeated
its first task, which only finds levels, so the fit still drew its sample: 0.16 to 0.21 s. The warm-up now repeats the latest task
that reads all columns. Restarted is then 2.2 times as fast (1.05 in the worst pair), and cold was 2.6 in that series. The first commit
took 1.09 and 1.17 times as long in the two series; it now pays the page faults of the columns that it keeps.

## Prefetching

A load waited for its own file. The next batch's columns are now requested ahead, but only while loads come from the device,
so that the page cache costs no further calls. A round over evicted columns fell from 65 to 67 ns per row to 42 to 46, and its
waits from 18 to 3. A prefetch hides the device from the load's own block count, so the credit remembers that state.

Hashing an entry in pieces while it is read gained nothing: 2.5 to 2.8 ms for 23 MB with any size, of which the copy is 1.8.

## Layouts on disk

With a cache of 4.8 bytes per row, the merged rows of monthly files (5 bytes) were rejected, and cells were never built. A layout
of a streaming task now stays in memory if it fits, and otherwise its parts go to the disk cache, under the same credit and probe.

| 40 million rows, 4 workers; seconds, one run each | Later fit: before | After | Its round: before | After | 10 clients, per fit: before | After |
|---|---|---|---|---|---|---|
| Monthly | 0.63 | 0.22 | 0.31 | 0.04 | 0.57 | 0.16 |
| Independent rows | 0.54 | 0.40 | 0.28 | 0.16 | 0.43 | 0.34 to 0.37 |

- The parts are a lazy collection in an ordinary layout. A subclass with no parts and a loading method was written first, but any
  code that overlooked the method would have summed no rows.
- Their keys are random, and they are deleted with the layout's last reference, or by the next process. So parts of two builds can
  never mix, and no index is stored. The price is a new build after a restart.
- The exact score of cells on disk takes 11 ns per row against 12 for a tail of 41%, so it answers shares above a quarter.

## A restart on slow page faults

A restarted fit of policy-months was only 1.1 times as fast as in 0.3.0 in one series: its summary took 0.55 s instead of 0.02. On this
machine a reservation of 400 MB takes 0.02 s or over 0.8 s, as the host has the pages or not. It came before the warm-up, and its rest competed
with the fit. Now the warm-up has that second, and the reservation is 32 bytes per row, not 40. Three runs then took 0.43 to 0.48 s, against 0.95
to 1.65 in 0.3.0, with the same start time.

The first commit of policy-months pays those page faults, which 0.3.0 left to the cold fit: 2.7 against 1.7 s for the commit, and 0.6 against 1.2 for the fit.

## A disk that fills

The quota was enforced only in idle time after a task, at most every ten minutes, so a delivery to an idle worker could have found
half of the space taken. Each worker now reads the free space every second, and lists its entries only when that has fallen by a sixteenth.

## Not done

Layouts do not outlive their process, so a restarted worker's first fit reads the plain columns. Policy-months
decode at 50 ns per row although they have a fifth of the bytes; the time is in the page loops, probably in their short runs.
