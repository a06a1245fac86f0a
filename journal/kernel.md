# The gradient and Hessian pass

## Problem

Every round and every local fit is one pass over encoded rows. The target is 10 ns per row at 60
parameters (11 factors, 4 float32 variables, exposure: 32 bytes per row). The same compiled code
must run any formula and any dtype, because a new formula may not wait for a compiler.

All figures are ns per row on one core of an AMD EPYC (Zen 5, 3.1 GHz measured, AVX-512) in a
virtual machine that ran other work, with a load average from 5 to 500. Variants ran alternately,
24 to 128 times each, and the best run is quoted: medians were 1.15 to 1.5 times the best. Compare
figures only within a row. Differences under 0.5 are noise.

The sections up to "Result of the first design" describe commit 5142cca. "Covering the pairs"
describes the design that replaced its tables.

## First design

- Terms merge into *groups* of at most 128 cells: 80, 90, 112 and 120 for the main model. A row
  costs one vector update per group (weight, weight times each variable, score) and one scalar
  update per pair of groups. The tables are expanded to the Hessian once per pass.
- An interaction with a variable is a group whose updates are multiplied by that variable, so there
  is no separate path for it.
- The plan is data. Columns arrive as integer descriptors, and one reader has a loop per format.
- A family's NumPy expression is run on objects that emit LLVM IR. The loss is written once.

## Roofline

Measured units: a scalar update 0.33 ns (1 cycle), a 64-byte update 0.55 to 0.8, a 512-bit
multiply-add 0.19, a 512-bit store 0.36, and memory about 10 GB/s for one core.

| Step | Work per row | Floor, cycles | Share of the profile |
|---|---|---|---|
| Table updates | 4 vector, 6 scalar | 14 (4.5 ns, `experiments/kernel_updates.py`) | 51%, with addresses and transposition |
| Predictor | 4 look-ups, 5 multiply-adds per 8 rows | 3 | 14% |
| Loss | about 60 vector instructions per 8 rows | 3 | 9% |
| Reading columns | 17 columns, 32 bytes | 2, if memory (10 cycles) is overlapped | 11% |
| Variables by variables | 27 multiply-adds per 8 rows | 2 | 5% |
| Total | | 24, or 7.7 ns | |

The pass takes 10.6 ns at best, so the floor is 73% of it. **The target of 10 is missed.** The
updates alone are 4.5 ns, and fewer of them need tables that do not fit in the second-level cache.

## Changes, each against the version before it

| Change | Before | After |
|---|---|---|
| Merged groups, loops left to LLVM's vectorizer (commit 49838bd), against 7 small groups | 32 | 24 to 26 |
| Traced loss, plan inlined, look-ups as vectors, without prefetching | 18.4 | 17.8 |
| Prefetching one tile ahead | 17.8 | 16.2 |
| Prefetching three tiles ahead (two gave the same) | 16.2 | 13.6 |
| Explicit vector loops everywhere, prefetching inside the reader | about 14 | about 14; compilation 11 s to 3.5 s |
| Prefetches spread evenly over the updates (commit f9eceeb) | 14.0 | 13.2 |
| Updates ordered by row, not by table, for up to 5 groups (commit a1c56ac) | 14.8 | 11.1 |
| The same at 500 parameters | 26.9 | 22.6 |
| Predictor in two fused loops | 11.2 | 11.0 |
| AVX2 only: inner products 4 wide, so that 9 sums stay in registers | 18.3 | 16.6 |
| The same with 40 variables | 112 | 56 |
| AVX2 only: `vpshufb` for dictionaries of up to 32 entries | 16.0 | 14.4 |

Skipping the logarithm for runs of 16 rows without a claim was not timed alone. That block was 5.7%
of the profile at 2% claims, and is under 0.8% at 0.5%.

## Failures and wrong guesses

- **Three groups** (336 to 600 cells) need 3.6 ns of updates when the cells in use are cached, but
  their tables are 5 MB: 16.9 against 14.2, and a median of 41 against 20. Five groups gave 17.2.
- **One tile ahead** left the stalls in place. Columns do not start on a cache line, so the last
  line of a tile was requested only with the next tile.
- **Speculative store bypass** was suspected of serializing the updates. It was enabled. The cause
  was the order: 8 rows to one table make an update wait for the previous one to the same cell. Four
  vector tables alone took 5.4 one at a time and 3.0 by row. That measurement existed early, and its
  meaning for blocks of 8 rows was missed until the other ideas had failed.
- **One table at a time** over tiles of 2,048 rows, for locality: 15.0 against 13.4. Separate loops
  for vector and scalar updates: no change.
- **No measurable effect:** tiles of 128 to 1,024 rows, huge pages for the tables, the cache level of
  the prefetch, 8 to 32 rows per iteration of the loss, and 4 x 4 blocks of inner products.
- **Portable byte look-ups.** LLVM turned element-wise IR into `vpermb` on AVX-512, but into scalar
  code on AVX2. Splitting it into 16-entry look-ups was scalar on both: 17.5 against 10.8. The reader
  now names the AVX2 instruction, and uses scalar loads on other CPUs.
- **Packing descriptors with `struct`** did not shorten the 15 µs that describing a batch takes.

## Fixed costs

| Cost | Time |
|---|---|
| `compute_sums` on one row, 60 parameters | 48 µs |
| Each further batch | 15 to 28 µs of Python, which is why 1,000-row batches cost 40 ns per row |
| Planning a design | 0.4 ms, once |
| `compile_kernels`, first ever; from the cache | 5 s; 0.4 s |

Large tables cost more to clear and expand. At 1,000 rows, limits of 24, 48 and 128 cells took 122,
124 and 159 µs; at 4,000 rows 200, 164 and 237; at 16,000 rows 661, 487 and 440.
`choose_cell_limit` follows these figures.

Numba's cache ignores edits to inlined functions in other files, so a kernel's cache name had a
hash of the package's sources and of the families. `compilation.md` describes what replaced it.

## Result of the first design

`python -m benchmarks.kernel`, 1 million synthetic rows, 30 alternating runs, at commit a1c56ac:

| Case | Best | Median | Worst |
|---|---|---|---|
| 60 parameters | 10.6 | 12.1 | 18.9 |
| 500 parameters | 20.2 | 23.5 | 42.3 |
| Sorted by one factor; by all | 10.5; 11.3 | 12.0; 12.4 | 14.6; 17.3 |
| Batches of 1,000 rows | 39.6 | 46.3 | 72.9 |
| 40 variables (multiply-adds alone need 20) | 42.5 | 46.5 | 61.8 |
| freMTPL2freq | 10.2 | 11.4 | 17.5 |
| Other families | 9.6 to 12.3 | 11.2 to 14.1 | 23.7 |
| Gamma, Tweedie and negative binomial with the expected information too | 18.8 to 19.9 | 21.8 to 22.3 | 37.4 |

## Covering the pairs

The first design concluded that fewer updates need larger tables. That holds only if the vector and
the scalar tables use the same groups. The Hessian needs each *pair of factors* in some table, which
is a covering problem. With six groups of at most 28 cells (a1, a2, b1, b2, c1, c2), three vector
tables cover a1 a2, b1 b2 and c1 c2, and four scalar tables cover the other 12 pairs exactly once:
a1 b1 c1, a1 b2 c2, a2 b1 c2 and a2 b2 c1. That is 7 updates instead of 10, 3 look-ups instead of
4, and 425 KB instead of 487 KB. A greedy search finds this cover, and one for any other formula.
After the pass, each table is summed over its other axes to the tables of the first design.

| Updates alone (`experiments/kernel_updates.py`) | Best | Median |
|---|---|---|
| 4 vector, 6 scalar | 5.8 | 7.0 |
| 3 vector, 3 scalar (5 MB) | 5.3 | 6.9 |
| 2 vector, 4 scalar (1.5 MB) | 4.3 | 5.3 |
| **3 vector, 4 scalar** | 3.2 | 4.6 |

### Method

Each variant ran in its own process, on the same core and the same 2 million rows (64 MB), in a
random order, 80 to 120 times. The figure is the median of the paired ratios, which repeats to about
0.02 while the times themselves vary by half with the machine's load. Variants that shared one
process were biased by about 4% in favour of the first one loaded.

### Changes

| Change | Time relative to the first design |
|---|---|
| The cover, with 32-bit offsets | 0.925 |
| Weights multiplied inside the loops instead of stored as 6 columns; 5 x 5 blocks of inner products with a triangular diagonal; fewer stores in the loss (commit 74d756f) | 0.885 |
| One loop per run of tables, with 16-bit offsets and a cheaper prefetch step | 0.86 |
| Tiles of 512 rows instead of 256 (1,024: 0.85) (commit 9d4bdfe) | 0.83 |
| Estrin's scheme for the polynomials | no change for Poisson; Tweedie 3.5% faster |
| Products with the score in the loop of the triangle | a further 2%; 8% with 40 variables |
| Tiles of 128 rows for more than 14 variables, prefetched two tiles ahead | 6% with 40 variables |
| The null model without an offset evaluates one exponential per tile | adds 5 to 8% to a pass, not 10 to 18% |
| `compute_gradient`: no information, deviance or tables of pairs | 0.44 |

Other formulas, with 4 variables and 300,000 rows, relative to the first design:

| Factors x levels | 6 x 28 | 8 x 15 | 10 x 25 | 10 x 50 | 12 x 10 | 20 x 5 | 30 x 2 | 20 x 25 | 30 x 10 | 40 x 5 |
|---|---|---|---|---|---|---|---|---|---|---|
| Tables of up to 28**3 cells | 0.67 | 0.53 | 0.62 | 1.00 | 1.05 | 0.82 | 0.91 | 0.84 | 0.69 | 0.78 |
| A quarter of that | 0.85 | 0.55 | 0.79 | 1.02 | 1.10 | 0.94 | 0.89 | 0.70 | 0.58 | 0.67 |

The last three have more than 4 MB of large tables, so the planner switches to the smaller ones at
that total.

### Failures and wrong guesses

- **Cache misses were not the limit; stores are.** The core ran at 2.7 GHz. Updates without
  conflicts, within the first-level cache, take 1.1 cycles for a scalar and 1.75 for 64 bytes at
  best, and 1.6 and 2.9 at the median under load. Scalar updates to an 11 KB table cost as much as
  those to 340 KB. The same 100,000 rows repeated from the cache were no faster than rows from
  memory. Huge pages for the tables gained 1%, and non-temporal prefetches nothing. Without
  prefetching, the pass takes 27% longer.
- **Look-ups by permutation** (`experiments/kernel_permutations.py`) gained 3% of a pass. They would
  be a second path, for AVX-512 and groups of at most 32 cells only.
- **Prefetching between blocks of inner products** issued 29 lines at once with 40 variables, and
  those bursts had a quarter of the profile. Moving them inside the loops gained only 2%, because
  the stalls moved: that case reads 160 bytes per row, and its gradient alone takes 24 ns.
- **No gain:** 32 rows per iteration of the loss, column strides that differ by 9 to 25 lines,
  loading all of a row's cells before storing any, and inner products after the vector updates.
- **Not tried:** float32 tables would halve the vector stores, at most 2 cycles of 27, at the
  price of a Hessian that is no longer exact to rounding.

### Fixed costs

Summing the tables makes a call 15 to 30 µs slower below about 10,000 rows: 65 against 49 µs for one
row, and 108 against 92 for 3,000. Groups of 8, 14, 20 and 28 cells took 70, 80, 85 and 107 µs for
1,000 rows, 105, 112, 107 and 125 for 3,000, and 219, 210, 185 and 184 for 10,000, so
`choose_cell_limit` has two sizes. Compiling everything for the first time takes 7 s instead of 5.

### Roofline and result

A row stores 3 vectors and 4 scalars to the tables, and about 2.5 vectors' worth to the tile: about
14 cycles, or 5.3 ns, if all arithmetic overlapped with the stores. It does not, since the phases of
a tile run one after the other. The profile is: vector updates 28%, scalar updates 22%, predictor
14%, loss 11%, reading 10%, inner products 5%, offsets 3%.

Medians of 20 alternating runs, with other work on the machine (load average 9):

| Case | First design | Now | Best now |
|---|---|---|---|
| 60 parameters | 14.6 | 12.0 | 10.4 |
| With the null model | 17.3 | 13.0 | 10.9 |
| Gradient alone | | 6.4 | 5.5 |
| 500 parameters | 33.7 | 27.8 | 21.4 |
| Sorted by all factors | 14.3 | 13.7 | 11.1 |
| freMTPL2freq | 13.6 | 11.3 | 9.9 |
| Other families | 14.4 to 17.9 | 12.1 to 15.6 | 9.2 |
| With the expected information | 27.2 to 27.7 | 21.7 to 22.1 | 16.7 |
| 40 variables | 49.8 | 47.6 | 38.5 |
| Batches of 1,000 rows | 56.8 | 55.8 | 42.3 |
| 60 parameters, AVX2 only | 18.1 | 14.6 | 12.2 |
| 60 parameters, 4 copies at once (100 runs each) | 13.8 to 16.8 | 11.3 to 13.6 | 9.4 |

In the quietest period, shortly before the last 2%, the medians were 11.7 and 10.3 to 10.5. The best
pass took 9.1. **The median still misses 10 ns.**
