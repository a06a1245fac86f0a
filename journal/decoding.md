# Decoding Parquet

## Problem

A cold fit is mostly decoding. The main job has 17 columns (11 factors, 5 `float32`, a count) in zstd
files of a million rows, written with pyarrow's defaults: 21 stored bytes per row, version 2 pages of
20,000 rows, and floats that begin with a 1 MiB dictionary and fall back to PLAIN. The target was
about 30 ns per row.

All figures are ns per row on one core of a 32-core Zen 5 virtual machine that was shared with other
work. The same zstd loop took between 22 and 36 ns within ten minutes, so each step below is stated
beside the zstd time of its own run.

## Roofline

| Step | ns/row | How measured |
|---|---|---|
| Copy from the page cache, and checksums | 2.3–3.4 | `limit: read and hash` in `benchmarks/decoding.py`; the hash alone is 0.35 |
| zstd | 23–30 | `limit: zstd`; about 1 GB/s, nearly all Huffman literals of float mantissas |
| Bit unpacking, 12 narrow columns | 0.7 | 0.057 per value in a microbenchmark |
| First touch of 32 bytes | 1.4, or 50–130 | see `column-cache.md` |
| Sum | 27–35 | |

## Options

| Decoder | ns/row | Outcome |
|---|---|---|
| `ParquetFile.read` | 125–180 | Materializes strings |
| The same with `read_dictionary` | 55–65 | Yields 32-bit indices and wide integers: narrowing, exact dictionaries and bounds are still to do |
| pyarrow through verified reads, converted to compact columns (commit 60bc610) | 152–166 | Kept as the general path |
| Numba page decoder, libzstd called from the loop | 31–47 | Chosen for flat integer, float, date and dictionary string columns in zstd, Snappy or no compression |

Against bare `read_dictionary` the gain is only 1.3–1.5 times, since both spend the same time in zstd.
Against the path that delivers the same columns it is about 4 times. The compiled path reports
anything unusual or invalid as unsupported, and Arrow then decodes the chunk or names the fault, so
there is one source of error messages.

### Steps within the compiled decoder

| Change | Time in the page loop beyond zstd | Other |
|---|---|---|
| First version | 23 | |
| No reference counting (`_nrt=False`), `memmove` for PLAIN pages | 15 | |
| `forceinline`, one bounds check per run | 12 | Compilation took 18 s |
| Eight values per vector shift in place of three scalar mask steps | 4 | 0.19 → 0.057 per value alone; the scalar loop spilled its masks to the stack |
| Compiled gather in place of `np.take`, which first widens indices to 64 bits | unchanged | 5.1 → 3.8 outside the loop |
| Outputs as bytes with an item size, no literal arguments, no `forceinline` | 5 | Compilation 18 → 7 s; loading from the cache takes 0.45 s |

### Wrong guesses

- *Another zstd build is faster.* For 20 MB of floats: zstandard's cffi build 20.5, Debian's 1.5.4 20.0,
  imagecodecs' 1.5.7 with the assembly loop 19.2, pyarrow 23.3, cramjam 23.2. The cffi build was kept:
  it is already a dependency, and its functions have addresses that Numba can call.
- *pyarrow's Snappy codec checks the output size.* It returns a buffer of the requested size from a
  shorter stream, so the decoder compares the stream's own length prefix first.
- *`Array.to_numpy` is harmless.* The general path imported pandas into every worker until it used DLPack.
- *pyarrow's metadata objects raise on bad input.* `RowGroupMetaData.column` lets a C++ exception abort
  the process: for an encrypted column, and for 17 of 1,264 single-bit changes to a footer. One such
  file would have killed its worker on every fit. `blocks/footer.py` now locates the chunks itself.

Not tried: a Huffman decoder of our own that interleaves the streams of several pages. It is the only
large term left, and it would mean maintaining part of zstd.

## Reading only the hashed bytes

`mmap` was ruled out: truncation gives SIGBUS, and a rewrite changes bytes after they are checked.
Hashing the whole file before each read would make a hedged eighth cost a whole read, and would need
the file in memory. So the scan stores a checksum per extent, and each read copies and checks extents.

| Extents | One thread | Six threads | Scan, six threads |
|---|---|---|---|
| 128 KiB, one read each | 36–44 | 27 | 14.1 |
| 64 KiB, eight per read | 38–40 | 15 | 5.0 |

With the first, every 12 µs of work released and reacquired the GIL twice. The machine was overloaded
during both runs, so the scaling is a lower bound.

## Other layouts

Best of five, from `benchmarks/decoding.py --rows 2000000 LAYOUT` (the last four: best of three).

| Layout | This decoder | `read_dictionary` alone |
|---|---|---|
| zstd | 38 | 56 |
| zstd, an eighth of each file, per row of the file | 13 | |
| Snappy | 18 | 22 |
| Row groups of 10,000 rows (Arrow) | 154 | 104 |
| Files of 2,000 rows | 661 | 530 |
| No compression | 14 | 27 |
| One row group of 2 million rows | 44 | 54 |
| Gzip (Arrow) | 161 | 127 |
| No dictionaries (Arrow for strings) | 265 | 337 |

An eighth of a file costs a third of the whole, because it reads every page header and decompresses
the floats' dictionaries if its rows use them.

Small files remain a miss: 1.3 ms per file, nearly all Python, about 60 µs per column. A plain integer
page table in place of a structured dtype gave 704 → 621 and 798 → 685 in two alternate runs. Threads
made them slower (1,012 → 4,233 with six), so one lock now serializes small segments (1,119 → 1,723).
For the same reason files under 1 MiB are hashed without threads (500 → 174 with six). The next step
would be to decode all columns of a file in one compiled call. `small-files.md` has later work.

## Checks

Property tests compare random layouts and row ranges with the written arrays, and single-bit damage
with pyarrow's result. Files written by Spark (both writer versions), DuckDB, Polars and fastparquet
were compared once with pyarrow's reading of them, and every column matched.

## Damaged pages

The first fuzz test flipped bits in integer columns only, and accepted any values where Arrow raised.
A second one, over all types, codecs and the footer, and with Numba's bounds checks on, found:

| Damage before hashing | Effect | Now |
|---|---|---|
| A text index outside its dictionary | The fast path handed the chunk to Arrow, whose dictionary reader does not check indices. `_mark_used_entries` then wrote out of bounds: wrong labels, or a segmentation fault | Dictionary arrays are validated |
| A run longer than its page or its bytes | Wrong values that Arrow refuses | Left to Arrow |
| Another type or repetition in the schema | Integers read as floats; levels read as values | Left to Arrow |

Files of DuckDB, Polars and fastparquet stay on the fast path (fastparquet pads a page with 8 zero
bytes). About 17% of single damaged bytes change a value to another valid one in a file without page
checksums, and no reader can tell. Two detectable cases remain, both refused only by chance: an
`int8` or `int16` outside its range, which Arrow truncates, and an index beyond the dictionary page
of a text chunk that continues with PLAIN pages.

## Gzip, and text without a dictionary

Best of three in ns per row, on a loaded machine, with pyarrow's `read_dictionary` of the same run in
parentheses.

| Change | Before | After |
|---|---|---|
| Gzip pages are inflated by `zlib` and then enter the page loop, as Snappy pages do | 228 (154) | 127 (129) |
| PLAIN strings get codes from a compiled hash table, with loops over their words | 356 (289) | 369 (290) |
| The first 16 bytes of a length and its label are hashed and compared without a loop | 369 (290) | 186 (272) |

The first hash table gained nothing: it spent about 25 ns per value on labels of a few bytes. In its
profile Zstandard took 29%, or about 105 ns per row, which is the limit for such files. Gzip is bound
by `zlib`; ISA-L or libdeflate would need another dependency and were not tried. The new loops lengthen
the first compilation, which now takes 14 s on a loaded core.

## Reading ahead

Replica files are not in the page cache when a worker takes them over. Before a task decodes a file, it
asks the kernel for the next one, in steps of 1 MiB because Linux truncates a larger request. With
evicted files on a fast disk whose own read-ahead is 8 MiB, four alternate runs, in ns per row:

| | Wall time | Of which waiting |
|---|---|---|
| Without | 65, 56, 61, 60 | 5, 4, 4, 3 |
| With | 66, 56, 58, 70 | 2, 1, 2, 1 |

So it removes most of the waiting and gains nothing here. It was kept for slower disks, on which it
has not been measured.
