# Stored sums for the nightly refit

Later changes are in segments.md and idle-sums.md.

## The problem

A night changes about 2% of the files, but a refit validated, sampled, summed and scored every row:
four passes. At 20 million rows it was slower than a fit (0.63–0.74 s against 0.50–0.67 s), and the
short time at 40 billion rows depended on every column being in memory.

All figures here are from a 32-core machine that other jobs kept at a load of 25 to 120. Counts of
rows and passes are exact; times are upper bounds. The year is `benchmarks/nights/scenario.py`.

## Which sums to store

| Design | Full passes a year | Rows read a night | Source |
|---|---|---|---|
| Strata, 40 billion rows, seeds 0 and 1 | 28, 28 | 10.1%, 10.1% | the product, `simulated_year.py` |
| Strata, 1 billion | 16 | 6.8% | the same |
| Strata, 20 million | 27 | 9.3% | the same |
| Strata, b₀ extrapolated, 40 billion | 25, 22 | 9.3%, 8.5% | the product, patched |
| Strata, b₀ extrapolated, 20 million | 46 | 14.5% | the same |
| Strata, 40 billion and 20 million | 27, 26 | 8.5%, 8.0% | NumPy, `experiments/third_order_sums.py` |
| Strata and third order, the same | 5, 3 | 2.4%, 1.7% | the same |

The product reads more than the NumPy model of the same design for two reasons. Its first refit
takes four passes (levels, level totals, the sample and the round), and a new label of a factor with
a fallback takes one for the level totals, which are keyed by the list of labels. Together that is
1.1 points. No night of any run exceeded its bound; the largest true drift was 0.90 of it, so a
tighter certificate has little to gain.

### Third order

It reads a quarter as many rows. Its costs, by `third_order_sums.py costs` and the product's passes:

| | Strata | With T |
|---|---|---|
| A row that is read | 34 ns | 34 + 182 ns |
| Mean cost of a night per row of the snapshot, cached columns (8.5% and 2.4%) | 2.9 ns | 5.2 ns |
| The same with decoding, at the documented 67 ns a row for a cold pass | 5.7 ns | 6.0 ns |
| A full round of 50 million rows on one core, cached | 1.7 s | 10.8 s |
| Entries of 100 files with three strata; T in float32 | 4 MiB | 39 MiB |
| The same for 800 files, and their time at 125 MiB/s | 30 MiB, 0.24 s | 313 MiB, 2.5 s |
| Loading and adding those from the page cache | 0.03 s | 0.10 s |

The second to fourth rows and the disk times are computed from the measured ones. The kernel of T
merges the factors into five groups as the product's does, but has no hand-written vector code; a
first version with one update per triple of nonzero columns took 730 to 900 ns. The earlier
prototype's 133 ns would make the cached night 4.0 ns, which changes nothing.

T wins only where a row costs more than about 70 ns to fetch, and only on the mean. It makes the full
nights six times slower, and every night after a restart pays for ten times the entries. The
coordinator cannot receive it either: 800 replies of 300 kB. Workers would have to apply T[d]
themselves, and a round would no longer be the exact sums at its estimate. **Strata are the default.**
T stays an experiment that is not wired into the workers, so the target of 2% is missed.

### Extrapolating b₀

When a displacement d has just failed, the new b₀ can be the estimate plus up to 0.8 d, as far as a
certificate is still predicted. Under steady trends that saves 3 to 6 of 28 passes. Where noise moves
the estimate, it starts each basis near its limit, and costs 19 more. A rule to tell the two apart
would gain one point at most, so it was dropped.

## The year through the commands

20 million rows, 8 workers with two replicas, 365 nights, all within their bounds: 9.5% of the rows
read a night and 28 full passes, as simulated. A refit took a median of 0.25 s from stored sums and
0.67 s with a full pass, against 0.42 s for a loaded fit.

Worker core-seconds were 0.33 of a fit's, against a target of 0.1; a first run of 30 nights on 4
workers gave 0.14. The likely causes, which were not separated: the daily files have 11,000 rows and
are never compacted, so the fixed cost of about 1 ms per file and more per stratum dominates, where a
fit merges them into batches; and replicas prepare one night's entries while the next night runs. From
the cost per row, large files should give about 0.1 × 34 ns against 40 to 58 ns for a fit's passes, or
0.06 to 0.09 without the replicas. That is not measured.

## Decisions

- **Any label outside the basis is a stratum.** Periods, rare levels, new labels and labels that a
  fallback merges are one case. The core design has neither references nor ranges of tonight's, so a
  rolling window that removes the reference year keeps every entry.
- **Strata are combined on the worker.** A reply is 20 kB and a request 9 kB, plus 8 bytes per new
  block. The price is a second exchange on about 30% of the nights, when a period's effect has moved.
  Returning each stratum would avoid it, at five or more Hessians per reply.
- **The largest stratum is not copied.** Its other rows get the weight zero, and only they are
  gathered. A read row costs 34 ns with five strata, against 13 to 20 ns for a plain round.
- **Validation is in the same entry and the same loop.** Separate entries would double the files to
  open after a restart, and a worker whose rows exceed its cache would decode them twice. Binding is
  unchanged: the refit drives its generator, and answers the first request from the round's reply.
- **Rare levels come from the sample**, on the first refit. Exact totals per level cost 8.5 ns a row
  for one factor, against 4 ns for the whole summary.
- **The rate change is a second-order expansion** of the previous fit's total, with that fit's own
  effects of strata. A new month without claims therefore still shows. It agreed with the rows to 1e-8.
- **Centres, scales and the shifts of powers stay those of the previous fit.** They came from a
  sample of each night's rows, and any change of them is a new key.
- **One file per entry, renamed into place, never flushed.** Several processes share the store without
  locks, and the checksum handles a power loss. With 800 files on a worker and the entries evicted
  from the page cache, the round after a restart took 0.33 s, 16 new files included (0.41–0.48 s in
  the warm runs before it, under more load). Entries are 15 to 70 kB.
- **The key has a digest of the whole package's source.** A version constant would have to be raised
  by hand whenever an expression or a decoder changes. Each upgrade costs one full read. The time zone
  database is not in the key.
- **Entries have fixed ranges.** A worker's children used to cut blocks wherever their shares ended,
  which would have changed the keys nightly. Blocks are now cut at multiples of 2²² rows only.
- **A stored round does not measure a worker's speed.** Its time depends on which files are new, and
  the scheduler would have moved blocks because of it.

## Mistakes

- The store first removed entries of blocks that the saving process did not hold. A child process
  knows only its own files, so it would have deleted its siblings' entries. The parent now does it.
- The first basis was built with the fit's context, whose diagnosis refused a new period without a
  claim before the refit could merge it. It now takes only the summary.

## The coordinator at 40,000 blocks

With 200 workers and 800 new files (`many_block_nights.py`), the coordinator used 0.22 s of CPU for the
commit and 0.36 s for a refit of two rounds. Timed alone: listing the new blocks 13 ms, inserting the
block list into the result 30 ms, decoding and merging 800 replies 50 to 65 ms, and in the client 14 ms
to read the 5 MB previous result and 34 ms to decode it. None of them stood out, so none was changed.

A later run with 50 workers took 5.3 to 6.2 s for the same commits, with 1.4 to 1.9 s of the
coordinator's CPU. The commit had meanwhile begun to probe every row of small files, and these have
100 rows; that this is the cause was not confirmed.

## A new period without a claim

It has no estimate, and a refusal would stop the nightly job on the first day of each year of a small
portfolio. Leaving its rows out would break the promise that every row counts. So it is merged into the
latest period, which is also how the previous fit scores it. A month delivered without its claims
would then lower that period's rate, so the merge needs at most 10 expected claims.
