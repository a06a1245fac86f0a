# Using all cores of a worker

One 8-core worker took 2 to 6 times as long as eight one-core workers on the same files. The target was
1.15 times. Figures are from `benchmarks/cores.py` on an idle 32-core virtual machine, in seconds.

## Threads against processes

| 48 million rows, 8 cores | Cold | Loaded | Commit |
|---|---|---|---|
| Threads (commit 8c353a6), `synth`, two runs | 1.54, 1.63 | 0.87, 0.86 | 7.0, 6.6 |
| Threads, `small-integers` (Snappy, row groups of 131,072 rows) | 9.70, 9.46 | 2.76, 2.57 | 12.8, 12.0 |
| Child processes (commit 717ce18), `small-integers`, three runs | 1.31, 1.25, 1.31 | 0.40, 0.37, 0.34 | 1.4, 1.3 |
| Eight one-core workers, the same runs | 1.45, 1.20, 1.43 | 0.37, 0.38, 0.41 | 1.3, 1.4 |

The threads' kernels, zstd and reads released the GIL, but each column chunk needs Python between
them. The first and last two rows come from separate sessions, and the later commit also has the faster
Snappy decoder and shared samples, so the gain is not the processes' alone. The ratio to one-core workers
is. [release-measurements.md](release-measurements.md#cores) has it for 32 cores too. Threads with one compiled call per segment were not
built: the sampling and the local fits would still hold the GIL.

## Design

- Children are forked before any thread starts, so they share the imports and the compiled code. A
  replacement starts a new interpreter, because a fork is unsafe by then. A fork server would be one
  more process that can die.
- The parent scans, and sends each child the records of its blocks. A child that finds a changed file
  has the parent scan again.
- Rows stay with their child. A hash of the block would be stable too, but not balanced for a few files
  per core. Moving rows costs about 8 passes over them, so they move once imbalance has cost as much.
- The first version gave each child consecutive ranges. Long tasks then became steps of consecutive
  ranges, each of which would have occupied only a few children. Rows are now striped, and only whole
  tasks count toward a move.
- On an overloaded machine unpinned children took 1.2 to 2.0 times as long as pinned one-core workers,
  and on an idle one 1.0. They are now pinned. The gain under load was not isolated: later runs there
  ranged from 0.2 to 3.0.

## The cost: memory

Each core now holds its own batches. Without a cache, the proportional set size of one worker and its
children was 762 MiB for 8 cores on `small-integers`, and 1,300 MiB on `synth`, whose row groups have a
million rows. For 32 cores it was 4,680 MiB, against 7,386 for 32 workers. Threads stayed under 1 GiB only
by streaming on at most four cores. A worker now allows 192 MiB per core, and uses fewer cores if they do not
fit. That figure is an estimate from these runs, not an enforced limit.

## Decoding other writers' files

Spark, DuckDB and pyarrow write Snappy by default, and their frames have `float64` columns. Arrow's Snappy
took about two thirds of the decoding time. Nanoseconds per value, best of 30 pages of 20,000 values:

| Values | Arrow, and a copy | cramjam, in place | `zlib.crc32` | zlib-ng |
|---|---|---|---|---|
| `float64` rounded to cents | 21.3 | 7.1 | 2.09 | 0.15 |
| `float64` widened from `float32` | 21.5 | 7.1 | 2.21 | 0.15 |
| `float64` with a full mantissa | 0.59 | 0.28 | 3.09 | 0.22 |

Both libraries were adopted; only Spark writes page checksums by default. Processor time for 17 columns in
ns per row, best of three on a loaded machine. The unchanged zstd rows show the noise:

| Layout | Before | After |
|---|---|---|
| `spark` | 173 | 83 |
| `duckdb` | 137 | 97 |
| `pyarrow` | 95 | 59 |
| `small-integers` | 119 | 86 |
| `100-columns` | 117 | 104 |
| `policy-months` | 50 | 38 |
| `small-row-groups` | 183 | 159 |
| `polars` (zstd) | 116 | 127 |
| `synth` (zstd) | 55 | 69 |

Row groups of 10,000 rows remain the worst case, with no single large term. Polars files are bound by zstd.

## The children's log

Children first inherited the worker's standard error. They end a few milliseconds after a killed
worker, so the log's file system was still busy once the worker had been reaped, and an immediate
`umount` failed. They now write to one non-blocking pipe, which the worker copies to its log. The
cost is that lines are lost if the worker is killed or the pipe is full.
