# Thousands of small files

## Problem

A loaded fit cost 0.9 ms per file, against 0.05 ms for the kernel's two passes over 2,000 rows. The
profile was flat: validation, label lookup, sampling and descriptors each run once per batch and
column, so no single function could be fixed.

## Options

- **Make each step cheaper per batch.** Not built. It touches every request, and gains at most a
  small factor.
- **Merge batches on every pass.** Not built. Remapping 17 dictionaries per file would still cost
  about 0.1 ms per file and pass.
- **Cache only the merged columns.** Not built. A changed file, replica or thread count moves the
  groups, and every file of a moved group would be decoded again.
- **Chosen: merge adjacent whole files under 32,768 rows, and cache both forms** (`blocks/merging.py`).
  It doubles the cache space of small files. Files merge only if each column has one type in all of
  them, so type errors and `float32` comparisons are unchanged. Each pass still checks each file's
  status. A data error in a merged batch repeats the computation with separate blocks, which names
  the files without any request knowing about merging.

## Measurements

Thread CPU time in ms of one worker with 500 files of 2,000 rows, three alternate runs on a loaded
machine.

| | Before | After |
|---|---|---|
| Loaded: levels | 103, 110, 100 | 7, 4, 7 |
| Loaded: summary | 334, 363, 326 | 46, 33, 43 |
| Loaded: two rounds | 85, 104, 107 | 52, 44, 48 |
| Cold: levels | 1,320, 1,225, 1,114 | 1,208, 661, 1,154 |
| Cold: summary | 589, 575, 540 | 62, 39, 62 |

`benchmarks/features.py --features poisson 4000_files --rows 4e6 --workers 4 --cores 4`: loaded 0.33 s
through the CLI against 0.17 s with large files, and cold 2.4 s against 0.47 s.

## Decoding

| Change | Gain |
|---|---|
| One Zstandard context per thread. Creating one executes CPUID, which a virtual machine traps. | 23 µs per column chunk in `perf`, or 0.4 ms per file. The cold rows above, which also include merging, are too noisy to confirm it. |
| Row groups of 4,096 to 32,767 rows through the compiled decoder, then concatenated | ns per row, Arrow against compiled: 720 and 717 at 2,000 rows, 341 and 292 at 5,000, 236 and 195 at 10,000, 222 and 163 at 20,000 |

We expected the second change to halve the time. Cold small files remain a miss, at 1.3 to 2.4 ms
per file. Under the profiler, the compiled page loop is 4% of that, and the footer and schema 13%. The
rest is spread over Python for each column chunk, which only one compiled call per file would remove.

## One compiled call per column

The call turned out to be per column and *group of files*, not per file. Column chunks are sequences
of self-describing pages, so the chunks of up to 128 files, or of the row groups of a segment, are
copied end to end and decoded by one call (`ChunkSeries`). It replaces indices with their entries, and
a hash table gives the labels of all dictionaries common codes. pyarrow parses a footer only if its
schema bytes differ from the previous file's. Any failure omits the column, and the path for single
files then decodes it or names the file.

This reverses the choice above: only the merged form is cached, since decoding a file again now costs
less than merging it did. `benchmarks/decoding.py --rows 2000000`, best of three, on a loaded machine:

| ns per row | Before | After | pyarrow's `read_dictionary`, in the same two runs |
|---|---|---|---|
| Files of 2,000 rows, merged | 1,264 | 147 | 552, 367 |
| Row groups of 10,000 rows | 305 | 98 | 162, 133 |
| Cached bytes per row of small files | 73 | 32 | |

A file now costs 0.3 ms, of which a third is Python and a sixth is Zstandard.
