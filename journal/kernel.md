# The gradient and Hessian pass

## Problem

Every round and every local fit is one pass over encoded rows. The target is 10 ns per row at 60
parameters (11 factors, 4 float32 variables, exposure: 32 bytes per row). The same compiled code
must run any formula and any dtype, because a new formula may not wait for a compiler.

All figures are ns per row on one core of an AMD EPYC (Zen 5, 3.1 GHz measured, AVX-512) in a
virtual machine that ran other work, with a load average from 5 to 500. Variants ran alternately,
24 to 128 times each, and the best run is quoted: medians were 1.15 to 1.5 times the best. Compare
figures only within a row. Differences under 0.5 are noise.

## Design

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

Numba's cache ignores edits to inlined functions in other files, so a kernel's cache name has a
hash of the package's sources and of the families.

## Result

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
