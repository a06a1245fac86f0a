# Packed segments: their format and their builder

## Problem

A core should hold 400 million policy-months in 4 GiB. Release 0.5.0 merged a policy's months into a
[row layout](row-layouts.md), but that design failed at this size in three ways:

- It looked for equal rows among the first 17 million, which is one month, and so found none.
- A layout served one response, exposure and `where`. Fifty models needed 50 builds.
- A merged row had only the sum of its exposures. A restated file, an expired month or `C(year)` needed a new build.

A prototype merged across files in 30 to 40 ns per row, plus 50 for its layout. It needed 4.6 to 5.6 GB, rounded
the summed exposure to a `float32`, and also could not take a month out again.

Figures are from one core of a shared AMD EPYC (Zen 5) virtual machine at load averages of 20 to 60, where the same
loop takes up to twice as long as on a quiet one. `benchmarks/packing.py` times the builder.

## The format is lossless

A segment has the rows of its sources, up to their order. Each column has a role, which changes speed and no result.

| Role | Examples | Storage |
|---|---|---|
| Key | Factors, variables | Once for each merged row, or *slot*. Slots with equal factors form cells, which store those only once |
| Entry | The month, the year, the exposure | A small table of the combinations of a source and these values. A slot's *history* lists its entries |
| Sparse | Each peril's claims and amounts | An unmerged copy of the rows with a claim, in a file of its own |

Any subset of the files, any condition on a period and any function of the exposure is then a vector over the entries.
One pass over a few thousand nodes turns it into weights, which are exact `float64` sums. The options for a history were:

| Option | Verdict |
|---|---|
| The sum of the exposures, with the first and the last month | A sum cannot be divided between two years, and a month has many files, of which one is restated |
| The first and the last exposure, and each month's usual one between them | It fails for a gap, a partial month in the middle, and a policy that moves between files |
| One node of a trie of entries | It is general, and took 3.1 bytes per source row against 3.7. But the nodes multiply first days, last days and spans. One cohort had 16,869 instead of 919, although `synth` gives a policy equal first and last day counts. With independent ones I estimate 200,000, and a model with `C(month)` needs 24 weights for each |
| **Three nodes:** the usual exposures, the first other one, and the rest | Chosen. The tables stay in the first-level cache. Rows that do not merge have only one node |

Rows without a common pattern, such as a few hundred distinct keys with random exposures, would need a node each.
So a node pays for a child with 8 arrivals, and a row that cannot be paid for starts a new slot. As in LZ78, frequent
histories grow, and the trie has at most one node for 8 rows, beyond the entries and 65,536 free ones.

Columns are separate arrays of whole bytes, not bit fields. A formula reads only its own columns, and the ordinary
encoder evaluates any expression on them without a copy. Resampled freMTPL2freq takes 7.1 bytes per row with its year
and its source; bit fields took 6.1 without those two.

## Merging

One key in 128, chosen by its hash, is an *anchor*, whose last position is always known. So the builder sees that rows
repeat at any distance, which was 0.5.0's mistake, and whether they keep their order. Each 32,768 rows take one of three paths:

| The anchors show | Path |
|---|---|
| Under 30% repeat | No look-up. If a later month repeats these rows after all, they are recalled |
| They repeat in order | A cursor follows the previous month in a log of 16-bit hashes, and searches 32 rows ahead for policies that have left. There is no hash table |
| They repeat in another order | A hash table, which is built only now |

Every path compares the whole key, so a collision or a wrong prediction costs only a merge. Prediction loses 0.4% of them.
The prototype's successor pointers were not built: each load would wait for the previous one, while a log can be prefetched.

A record leaves the table once it is older than the distance at which rows repeat. If one period exceeds the table, the
newest records leave instead. Evicting the oldest merged 3% of the rows in that case, as any cyclic access defeats it.

## Packing in little memory

The kernel is faster on large parts, which have more slots in each cell. A round over 50 million independent rows took:

| Slots in a part, millions | 2 | 4 | 8 | 17 |
|---|---|---|---|---|
| Cells per slot | 0.77 | 0.71 | 0.63 | 0.52 |
| ns per slot | 12.4 | 9.9 | 9.1 | 7.2 |

A factor outside the cells cost 2 to 4 ns per slot, so partitions may now have as few as 400 slots instead of 3,000.

The first builder kept whole records, sorted their indices and gathered them into columns. That took 81 bytes for each
slot, which allowed 9 million in a worker's 1 GiB. Its commit of independent rows took 14.5 core-seconds against 7.8 in
0.5.0, because the first write to a page costs up to 2 s per GB in this virtual machine. Now finished records go into one
*plane* for each 32-bit word. Runs of 120,016 records are sorted by partition in the cache, and each plane is then
gathered into the memory of the previous one. That takes 36 bytes, parts have up to 28 million slots, and the same commit
took 7.4 core-seconds.

Raising a worker's segments from 17 to 25 million independent rows took a round from 4.4 to 3.8 ns per slot, and the
peak at 400 million monthly rows from 2.5 to 2.8 GiB. One part of 50 million would have 0.29 cells per slot instead of
0.37, and I estimate 12% less time. It needs 1.8 GB, or a spill file that a commit cannot afford, so it was not built.

## What each change gains

24 million rows, in ns per source row without the writes: medians of 5 alternating runs, with one thing taken out.

| Without | Monthly files | Independent rows |
|---|---|---|
| Nothing | 39 | 43 |
| The prediction of the order | 67 | |
| The path without look-ups | | 259 |
| Buffers that builders share | 51 | 63 |
| The sorted runs | | 85 |
| A run length that is no power of two. With 2¹⁷, a partition's records share their cache sets | | 48 |
| Joining the look-up tables of small factors | 44 | 43 |
| Finishing old records early, which only saves memory | 38 | |

| Data | ns per row; worst of 3 | Slots per row | Bytes per row, with the claims |
|---|---|---|---|
| Monthly files of a million rows | 41; 46 | 0.143 | 3.7 |
| … each shuffled | 68; 79 | 0.142 | 3.7 |
| … with 100,000 postcodes as text | 88; 88 | 0.143 | 4.3 |
| Files of 40,000 rows | 69; 95 | 0.143 | 3.7 |
| Files of 2,000 rows, which are decoded together | 54; 57 | 0.143 | 4.9 |
| A policy's months adjacent in one file | 32; 32 | 0.105 | 2.8 |
| Independent rows | 39; 46 | 1 | 22.2 |
| Joining the segments of 23 months and of the next one | 15; 19 | 0.143 | 3.7 |

About 5 to 7 ns of the monthly figures index a plain float exposure, which a Parquet dictionary saves. The hardest
order, 400 million rows with 17 million in each month, merged to 0.145 slots per row. With a limit of 1 GiB, that process
peaked at 1.7 GiB with its decoder. A worker reads one cohort's months at a time where the paths show cohorts.

**Roofline.** A monthly row moves about 130 bytes: its columns, its record both ways, the log, and a seventh of a slot's
packing. That is 3.5 ns at 37 GB/s. I estimate 130 instructions and 0.4 mispredicted branches, or about 13 ns on a
quiet core. The builder's best runs took 29 ns, of which the merge had 9 and the prediction 5. Decoding and hashing the
same rows takes longer than building, so I stopped there.

A night's totals for each file add 13 values to the three nodes of each slot. As vectors, with a copy of the empty node
for each lane, that step of a night of late claims in 50 million rows took 0.45 core-seconds instead of 0.76, in one profile each.

## Layouts that gained too little

Rounds over 50 million rows with the same kernel, in ns per slot: medians of at least 13 alternating runs.

| Change | Monthly | Independent | Verdict |
|---|---|---|---|
| None | 7.9 | 4.5 | |
| Three inner groups of about 40 codes instead of two of 256 | 8.7 | 5.1 | The tables are smaller, but a cell updates six instead of three |
| Cells in the order of their codes | 7.9 | 5.1 | Neighbouring lanes wait for each other's updates |
| … and dealt to the lanes in eight runs | 7.8 | 4.8 | No gain |
| An unused factor of two levels left out of the cells | | 4.2 | A model that uses it takes 70% longer. But a year is an entry instead, which costs that model only 5% |
| One node for each history | 7.2 | | See the format above |

A second history for the passes that read no period and omit no file, with one node for each multiset of exposures, made
a monthly round 7% to 10% faster in three runs. It cost 9% more bytes, and `synth` is its best case, with 680 nodes. It is
in `experiments/measure_histories.patch`.

## What was not built

- An exposure with over 4,096 distinct values is a key. If whole months also differ in length, such rows do not merge.
- A column that changes in every month and that a model uses, such as the months in force, prevents merging.
- A mostly zero predictor is taken for a claim column unless it is a Boolean or is named like a flag. The first job that
  uses it makes the worker build again. I tried treating every column with 1% to 6% of nonzeros as a predictor, but that
  also caught responses, whose late claims then needed a whole build.
- Late claims still decode the predictors, since a new claim's row needs its keys, and no slot knows its rows' positions.
