# Row layouts

## Problem

A round cost 10 to 11 ns for each row, although a policy's months differ only in their exposure and
their claims. The targets were 4 times fewer core-seconds for a loaded fit on policy-months, and 1.5
times fewer on independent rows.

Figures are from an AMD EPYC (Zen 5) that other work kept at a load average of 9 to 38. Kernel times
are thread CPU time, over 10 million `synth` rows with 60 parameters and the null model, from 9 to 15
alternating runs.

## Merging equal rows

| Choice | Reason |
|---|---|
| A layout has stored columns, not encoded ones | The ordinary `Encoder` and kernel then run any expression or grouping of them, and nothing compiles |
| Rows with a nonzero response are a part of their own | The prototype merged all rows and corrected the sums from the claims. With two parts every row has its true response, so the deviance, the Pearson statistic and the null model need no formula of their own |
| A merged row's weight is the sum of its rows' weights | That is exact in every family, if the exposure and the offset are part of the key |
| Poisson zeros multiply the weight by the exposure and exp(offset) instead | All five terms are then proportional to the mean. Tweedie's are proportional to a power of it, but a Tweedie model usually has its exposure as the weight, which merges already |
| `where` is applied before merging | As a key column, a date would prevent all merging. Another `where` needs another layout |
| Hash, then compare every column | A collision leaves two equal rows unmerged, and cannot merge different ones |
| Merge whenever the pending rows double | Months in separate files merge, in memory proportional to the result |

| Rows | Layout rows per row | Round, ns per source row: plain; layout | Bytes per row (plain: 30) | Build, ns per row |
|---|---|---|---|---|
| Policy-months, adjacent | 0.110 | 10.9; 1.38 | 3.8 | 35 to 100 |
| One directory for each of 24 months | 0.147 | 10.5; 1.75 | 5.2 | 75 to 240 |

The higher build times are those of a worker, whose first touch of fresh pages is slow in this virtual
machine. The sums agree with the plain kernel's within 10⁻¹⁴ of the largest entry.

**Roofline.** The kernel's floor is 5.3 ns for each row that it reads (`kernel.md`), which is 0.58 and
0.78 ns per source row. The rounds reach 42% and 45% of that speed, and the plain kernel 50%.

## When to build

A build costs 4 to 20 rounds, so it never repays within a fit, and starts in idle time after a round.
A worker with 20 clients is never idle, so after 8 rounds the build shares the core with the jobs. Running
it ahead of them would stall a round for seconds, and replicas would decode the same rows.

A long task runs in steps, and a layout cannot serve half of its rows. So the worker's main process
first offers all ranges as one group, and divides them only if the merged rows exceed one part. A step is
a union of groups. A released range costs its group's layout for that one task.

Wrong guesses:

- **Null rows did not merge across files**, because each file fills them with another value.
- **Streaming passes evicted the layout**, by the column cache's rule for a column that is offered
  twice. With a cache of 5 bytes per row, a round took 610 to 1,100 ms instead of 23 to 35. A compact layout now
  stays for 2 minutes after its last use.
- **Independent rows were merged before they were rejected**, for 2 s per 10 million. A sample of one in
  64 row hashes now rejects them without a copy.
- **A rejected set of columns also rejected its subsets**, so one model with `C(month)` disabled layouts
  for the models without it. It now rejects only its supersets.

## Months in separate files: the target is missed

A loaded fit of 10 million rows for each worker takes, in CPU ms on each: summary 20, local fits 18, partial score
18, round 24, and about 20 for messages and the scan. Four times fewer than 0.3.0 would be 68. The two steps on the
sample do not gain from a layout, and are the next to shorten.

A worker with several cores deals whole files to its children, so each merges only its own months. With 16 million
rows in 24 files, a loaded fit took 3.57 times fewer core-seconds than 0.3.0 on one core, and 1.13 times fewer on
four (one run each). The children would have to divide a layout by the rows' hashes, not by their ranges.

## Independent rows: the target is missed

Commit 4ace3e8 sorts the rows by the largest factors. A term of those factors then only shifts the
constant within a run, and its products are collected from the tables after each run. That leaves 2
vector and 2 scalar updates for each row, instead of 3 and 4, in the one existing kernel.

| Variant | Best | Median |
|---|---|---|
| Plain rows | 10.3 | 13.0 |
| 600 runs | 8.3 | 10.5 |
| 960 runs | 8.6 | 10.6 |
| The same with one table of pairs, of 800 KB | 8.3 | 11.0 |
| 6,720 runs | 9.4 | 11.2 |
| 960 runs, found from the columns in each round | 9.6 | |
| No factor at all, as a limit | 3.7 | 6.1 |

Its profile was: vector updates 23%, scalar updates 13%, loss 13%, predictor 12%, reading 12%, Python 9%,
inner products 6%, offsets 4%. On the 1.1 million rows of a merged layout it gained nothing.

It was removed. The gain was 1.24 on a round, which is 60% of a fit. It needs a second copy of 31 bytes per
row, and a 4 GiB machine with 50 million rows has room for 13. And it made the plain kernel 4% slower, and
each call 20 µs.

The cell layout was not built. These rows have 0.50 cells for each row, and the work for each cell is 53% of
the profile above, so cells within the existing kernel would take about 6.5 to 7 ns. The prototype's 4.6 ns needs
a fused loop with its own exponential for each list of column types. Either one also needs the second copy.

**Next step.** Let a cell layout *replace* the cached columns, now that other passes can map those from disk,
and let it answer the partial score, which is 22% of the fit. With the prototype's speed, that is an
estimated 1.5 to 1.7 times fewer core-seconds.

## Rows with a zero exposure or weight

Such rows may hold invalid values, so every batch was copied without them. The kernel skips a row's loss by
selection, but multiplies its variables by zero, so only a variable that is not finite can do harm. A round now
keeps the rows if every variable is within the design's range, and copies the batch otherwise.
With 2% of such rows, encoding and summing a batch takes 13.7 ns per row instead of 34.8 (medians of 15).
