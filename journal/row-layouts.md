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
- **A build delayed the first fit after a restart.** A job's task starts while the build finishes its current step, and one step touched
  the fresh pages of its weights and hash table for 0.36 to 0.44 s. Pages are now touched between interrupt checks, and text is joined with
  narrow indices. The longest step of a merge is 0.13 s, in the join of a column. Steps of up to 0.18 s remain in a build of cells.

## Months in separate files, before cells

A loaded fit of 10 million rows for each worker takes, in CPU ms on each: summary 20, local fits 18, partial score
18, round 24, and about 20 for messages and the scan. Four times fewer than 0.3.0 would be 68. The two steps on the
sample do not gain from a layout, and are the next to shorten.

The summary then found its cached sample by 50 look-ups for each batch, which took 7 of a fit's 62 ms. One look-up for each input
now finds the joined sample of a task. The rest is 17 ms in the loop over cells, 11 in the plain kernel, and a flat profile of Python calls.
Six other choices of partitions and groups gained at most 6% of the two passes over cells, and smaller tables for the sample lost 17% to 58% of a pass.
Two series of three runs on busy machines then gave 3.77 and 3.98 times fewer core-seconds than 0.3.0, which misses the target of 4. With 25 million
rows for each worker it was 5.72. Not tried: taking the partial score's Hessian from the local fits, which would save 2.4 ms but needs the study again.

Timers in one worker then showed that the kernels take 28 of a fit's 61 ms, and that no other function has 2 ms of its own. The table has the means of
12 fits before and after these changes. The unchanged kernels took 13% less in the second run, so that much of each difference is the machine's.

| Change | CPU ms of the affected code: before; after |
|---|---|
| A subsample's events are its last rows, so the summary takes a view instead of gathering 18 columns | 2.86; 1.27 |
| A small part without cells is encoded once for both passes, and unused encoders are not created | 2.91; 1.93 |
| Cell sums are expanded with one `bincount`, and without `np.unique` | 2.04; 1.28 |
| A rescan builds no `Path` for each directory | 1.53; 1.10 |
| Equal packed ranges are unpacked once | 0.33; 0.02 |
| The predictor's bounds use no `np.unique` | 0.27; 0.16 |

Together they save 4% (the median ratio of 60 alternating pairs of fits), against an aim of 15%. Seven runs then gave 4.06 times fewer core-seconds than 0.3.0.
Group limits from 8 to 36 cells gained at most 4% of a pass over the sample, and five other partitions at most 5% of the score and nothing in the round.
The two synced writes of the store's revision cost 1.6 ms in each fit. They were not delayed, since they detect an outdated store.

A worker with several cores deals whole files to its children, so each merges only its own months. With 16 million
rows in 24 files, a loaded fit took 3.57 times fewer core-seconds than 0.3.0 on one core, and 1.13 times fewer on
four (one run each). The children would have to divide a layout by the rows' hashes, not by their ranges, so each would
decode every row, and a task would fall back to other ranges if one child had lost its part. Consecutive months for each child would leave
0.26 layout rows per row on four cores, on paper. That was not built, because the steps of a long task would then occupy one child at a time.

## Independent rows: sorting alone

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

## Cells

Rows with the same level of every factor form a cell, and 16 cells with the same number of rows form a slice, so
a cell's sums stay in registers. The largest factors select a partition, whose sums are read from the other tables
when it ends. Ten million `synth` rows have 0.51 cells per row in 1,920 partitions. The machine had a load average
of 18 to 30, so the figures are medians of paired ratios to the plain round, from 15 to 40 alternating runs. They
repeat to about 4%.

| Design, each with the changes above it | Round, times as fast | Score alone, times as fast as the plain score |
|---|---|---|
| The plain kernel's tables and loops, once for each cell; no partitions | 1.27 | 1.2 |
| Partitions | 1.47 | 1.3 |
| Cells in the order of a hash, not of their levels | 1.60 | 1.4 |
| One stored code for each of 2 groups, and a fused loop on each side of the loss | 1.95 | 1.9 |
| A loss without a response; a vector loop at the end of a partition | 2.07 | 1.9 |
| Prefetches in the loop, without a queue | 2.11 | 1.9 |
| Updates ordered by cell, not by table | 2.21 | 1.9 |

The last takes 5.6 ns per row against 12.3, and 3.3 against 6.2 for the score. On merged months it gains 1.2, since
their 1.4 million rows have 0.72 cells each, in 3 groups, and 4 ms of a round are fixed costs. The sums agree with the plain
kernel's within 10⁻¹⁴ of the largest entry.

**Roofline.** A row reads 22 bytes, which is 2.2 ns at 10 GB/s. It has 7 vector stores for 8 rows, and each cell 2
vector updates and a scalar one, which is about 1.3 ns. So memory is the limit, and the round reaches 40% of that speed
and the score 67%. Before the last three changes the profile was: updates 28%, loss 18%, predictor and reading 17%,
Python 10%, products 9%, null model 3%, ends of partitions 4%.

| Choice | Reason |
|---|---|
| The loss stays a callback between the two loops | Fusing it would compile each family for each number of variables. The loops alone have 7 cases, and no formula compiles |
| A group stores one row of its columns for each code | The ordinary `Encoder` turns that small table into parameters, so any expression or reference level works. Unused codes repeat a used row, which every formula accepts |
| The columns of an interaction share a group | The first design ran any interaction and any number of variables, but was 1.4 times slower |
| Leftover cells of a height are split, and the last rows stay plain | No padding, so no weight column. 0.15% of the rows stay plain |
| The layout evicts the widest of the columns that it replaces | 23 bytes per row do not fit beside 32. Floats are the fastest to read again for each byte. Mapping would rely on a page cache that a 4 GiB worker lacks |
| A byte for each row names its batch | Replicas take over single files. Without it, one moved file costs a segment of 12 million rows its layout, with its columns evicted. The excluded rows get a zero weight |
| A part has 983,040 rows | Its arrays fit into the extents that evicted columns leave in the pool |

One worker with 50 million rows and a cache of 2.08 GB builds 4 segments in 7 to 9 s. Its loaded fit takes 0.8
core-seconds against 1.3 without the layout. Its memory peaked at 3.1 GB, against 2.1 before the build, so the last
segment now returns the pool's free pages.

Wrong guesses and costs:

- **Cells sorted by their levels** were expected to find their table entries in the cache. Each update waited
  for the one before instead.
- **Smaller tiles** of 256 rows lost 8%. **More partitions** (6,720; 20,160) lost 3% and 16%, and 3 smaller groups 15%.
  Non-temporal prefetches changed nothing, and no prefetches lost 4 to 9%.
- **A model that cannot use the cells**, while its columns are evicted, has them expanded to rows. With NumPy that
  nearly doubled a round. A compiled loop makes it 1.19 times the plain round, and after 8 such passes the layout
  is dropped.
- **A layout of cells hid that fewer columns would merge**, as after a model with the month. A subset now gets one probe.
- **A build takes 130 ns per row**, and 20 for the probe, against the prototype's 26 to 104. Most is gathering and
  joining columns. First touches of memory can triple it in this virtual machine.

## Thinned cells

On 32 machines with 50 million rows each, the layout had evicted the columns, so the partial score read all cells: 0.43 s of
a fit of 1.73 s, against 0.29 s before the build. It now copies one vector of 16 rows in every k, and weights it by k. Rows with
a rare level are stored with the claims, which are never thinned, so nothing has to be added back.

| k | 1 | 2 | 4 | 7 | 10 | 16 | 32 |
|---|---|---|---|---|---|---|---|
| ns per row, median of 7 over 24 million rows | 2.3 | 5.5 | 2.6 | 1.8 | 1.2 | 0.74 | 0.58 |
| Variance for each parameter over k − 1, in 10⁻³ squared standard errors | | 2.2 | 3.8 | 3.1 | 2.9 | 4.1 | 4.4 |

On paper random rows give about 6; a systematic sample of sorted rows is stratified. A selected row costs five times an exact one, because
it is copied and has a cell to itself. So k is 5 to 16, which covers 330 million rows and more. Selecting whole slices would need no
update for each row, but a slice has up to 16 rows of each cell. Merged rows are not thinned, since each stands for about 7.

## Rows with a zero exposure or weight

Such rows may hold invalid values, so every batch was copied without them. The kernel skips a row's loss by
selection, but multiplies its variables by zero, so only a variable that is not finite can do harm. A round now
keeps the rows if every variable is within the design's range, and copies the batch otherwise.
With 2% of such rows, encoding and summing a batch takes 13.7 ns per row instead of 34.8 (medians of 15).
