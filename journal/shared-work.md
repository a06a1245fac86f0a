# What jobs share, and a partial score in place of a round

## Problem

A loaded fit repeated all that precedes its rounds, although most of it does not depend on the
formula. On 50 million rows and one core, the summary took 410 ms, of which 320 drew the sample and
counted rows. `levels` computed almost nothing, but cost the coordinator 0.26 s at 800 workers. Below
20 billion rows, a first round over all rows only prepared the second.

All figures are from a shared 32-core machine at load averages of 13 to 157, with the main model
unless they say otherwise. Times of single exchanges are thread CPU times in one process.

## Each change's gain

| Change | Gain |
|---|---|
| Batches' samples and exact counts are shared | Summary of 50 million rows at interval 44: 410 → 75 to 120 ms |
| The same, when nothing is cached | None, and perhaps a loss: 460 to 590 ms against 410 to 590 |
| The coordinator keeps each input's validation | One exchange less: 8 to 15 ms on 8 workers. Not measured at 800 |
| The first exchange overlaps the scan | Below the noise on 8 workers. It should save a round trip |
| A partial score | 100 million rows on 8 workers, slowest worker: 80 to 110 ms (once 184) against 165 to 220 for a score round |

`benchmarks/busy_cluster.py --seconds 8`, 100 million rows, 8 workers on 8 cores, alternately:

| | Main model alone, s | 20 clients, fits per hour | CPU seconds per fit |
|---|---|---|---|
| 0.2.0 | 0.85, 0.81, 0.62, 0.77 | 5,973; 6,094; 7,398; 5,964 | 3.15, 3.50, 2.95, 3.28 |
| With these changes | 0.53, 0.62, 1.78, 0.49 | 8,398; 8,007; 3,132; 8,977 | 2.25, 2.23, 2.07, 2.30 |

Other processes took the cores in the third pair. The medians give 1.37 times the speed alone, 1.36
times the throughput, and 1.43 times in CPU time, so **the target of 1.5 times the throughput is
missed**. The second row also has the release's other changes. In a quiet process, a worker spends
156 ms in the round of an average model, 28 in the partial score, 12 in the summary and 12 in the pilot.

Through the command, at 20 million rows, the gain disappears: a loaded fit takes 0.285 s against
0.292 (medians of 9 on three alternate clusters; worst 0.357 and 0.392). The import of `http.client`
takes back what the exchanges save; `command-start-up.md` has that decision, which was not reopened.

## The shared sample

The difficulty is that a sample keeps the rows of its own factors' rare levels.

| Option | Outcome |
|---|---|
| One sample for each set of factors with rare levels | Not built: up to 2ⁿ samples of 50 MB |
| One sample that grows by every factor seen so far | Not built: a fit's digits would depend on earlier jobs |
| A draw that ignores the predictors, plus the rare rows that it lacks | Chosen. Drawn rows of a rare level get the weight 1. Only the small second part depends on the factors |

Levels are now counted in every batch, not once per task, so that a batch's entries depend on nothing
else. That takes 76 ms per 50 million rows when nothing is cached. Entries are per batch, so a task
whose rows change reuses the others. The price is to concatenate them for each job: 17 ms.

One core with 50 million rows peaked at 2,161 MiB after one fit, and at 2,451 MiB after six concurrent
fits with five different filters. Its columns take about 1,530 MiB.

## The partial score

[One decode for each fit](one-decode.md) later replaced the comparison of two runs by a test in each batch.

After a score round, the second round's bound was 2·10⁻⁵ against a tolerance of 0.01. So the score
was far more accurate than it had to be. The score of one in k rows, with all claims counted exactly,
leaves a variance of about (k − 1) × 1.3 × the share of claims, in squared standard errors.

`sampling-and-round-count.md` rejected runs of adjacent rows, because sorted files make a run worth
few rows. That holds for the only sample of a fit. Here two runs, half a batch apart, measure their own
error, and a fit with too large a difference takes the score round that it would have taken anyway.

| Rows | Models | Fits | Share of the rows | Certified in one round | Largest bound |
|---|---|---|---|---|---|
| 100 million | Main | 20 | 0.30 | 20 | 0.0072 |
| 50 million | Main | 6 | 0.39 | 6 | 0.0055 |
| 100 million | Subsets of its terms | 19 | 0.09 to 0.28 | 19 | 0.0052 |
| 50 million | Subsets | 19 | 0.12 to 0.35 | 19 | 0.0053 |
| 25 million | Subsets | 19 | 0.16 to 0.48 | 19 | 0.0053 |

That is with a margin of 1.2 on the predicted step. With 1.1, 2 of about 120 fits of the busy benchmark
took a second round, for a gain of about 1%, so 1.2 stays. Those fits also had random reference levels;
the two causes were not separated.

The cost is accuracy that nobody had asked for: such a fit's bound is now about 0.005, not 10⁻⁵.
Redrawing a denser sample to reach one round was deleted. At 5 billion rows it needed one row in 16,
which does not fit in a worker's memory, and each model's own interval would have had its own entries.
At 40 billion simulated rows the coordinator asks for no partial score. No fit between 100 million
and 40 billion rows ran.

## Measured and not built

| Idea | Measurement |
|---|---|
| Rounds of concurrent jobs share a batch in the CPU's cache | A round over one cached slice takes 15.7 to 17.9 ns per row, and over all rows 15.7 to 19.1 |
| A closed form for the Poisson null model | A round with and without it: 380 to 477 ms against 374 to 412 |
| Drawing the sample while decoding | The sparse gathers take 200 ms of a cold fit's 4 to 7 s, and only a part of that would go |
| A cached block list | Inserting 40,000 blocks takes 11 ms, and the client's check 4 ms |

Merging the summary with the pilot was not tried. The local fits need an estimate from pooled cross
products, so a first exchange with a few workers would remain, and it would be poor on files that
are partitioned by a predictor.

## Changed tests

- `tests/coordinator/faulty_node.py` disables `LevelsCache`. Its faults are set by an exchange's index, and
  a cached reply would remove an exchange, so the fault would hit another one or none. Only the history
  checker runs the cache under process faults.
- One seeded test of the sample now averages five draws.

Neither change has had an independent review.
