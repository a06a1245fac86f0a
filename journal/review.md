# Review: the dense check, evaluation without sorting, and offline verification

Timings are CPU ns per row for the 60-parameter model on one core of a shared 32-core AMD EPYC
machine, at a load average of 30 to 300, so differences under about 20% are noise.
They came from `benchmarks/review.py` (release 0.3.0). `benchmarks/features.py review` times the whole jobs.

## The dense pass of `verify --recompute`

The target was 300 ns per row in little memory. `syrk` on a tile of 62 columns alone takes 142 to 174.

| Design | ns per row | With threads |
|---|---|---|
| Everything in chunks of 2,048 rows (commit d9fe5d5) | 291–315 | 4 threads: 1,370–1,950 wall ns per row. 4 million rows on two multi-core workers: 6.1 s |
| Per-row arithmetic in chunks of 32,768, new arrays each time, tiles of 2,048 | 309–535 | 4 threads: 256–510 |
| The same with a transposed tile, or contiguous scatter indices; tiles of 256 to 2,048 | no difference beyond noise | |
| **Chunks of 16,384, reused buffers** | 266–330 (least to median of two runs) | 4 threads: 316–379. The same 4 million rows: 1.5–1.7 s |

- The first design made about 170 NumPy calls of a few microseconds per chunk. Each releases the
  interpreter lock, so threads spent their time handing it over.
- Wrong guess: that the scatter's layout made the second design slow. It was page faults: 26,767 per
  half million rows at 32,768 rows per chunk (409 ns at best), 563 at 16,384 (286), none at 8,192 (277).
- Threads still gave no speed-up under this load. Not pursued: the check is off the critical path,
  and compiled code would make it less plain.
- The working residual is one more column of the matrix, so the same product gives the score.
- One Newton step measures the drift to second order. Another pass follows only a step of 0.02 to 3
  standard errors, so a fit at the default tolerance needs one.

## Gini, lift and bands from sums

Rows cannot be sorted across workers, so they are binned by score. Bounds on the score from the
coefficients were rejected without a trial: one outlier in a numeric column would put most rows in
a few bins. Instead one pass (8 to 15 ns) finds the mean and standard deviation, and z / (1 + |z|)
maps the whole real line to 2,047 bins. On freMTPL2freq the Gini is 1.5·10⁻⁶ from the sorted one, with a
proven bound of 9·10⁻⁴. The bin count is odd so that the equal scores of an intercept-only model do
not straddle an edge by rounding.

Bands need quantiles. A sample per batch would make the edges depend on the blocks. So workers
fill 256 fine bins with round edges, evenly spaced and geometric, which depend only on the exact
extremes, and the coordinator merges them into 12 of similar exposure.

The final pass takes 77 to 108 ns for 11 factors and 4 banded columns: about 32 to add rows to 16
tables, 19 to find bands (25 with the search steps in the inner loop), and 12 in the fit's kernels.
Merging factors into joint tables, as the fit does, might save 15 and was not tried.

## What offline verification can detect

A test that edited every value of a result showed that the deviance, the design and block identities
have no redundancy in the document. A checksum over the whole document (commit 8d0c16d) would
have caught those edits, but was dropped: it is unkeyed, and it adds an encoding of the whole
document to every fit. The token's last field ties each round to its estimate and snapshot instead,
and `--recompute` checks the rest against the data and the stored block list.

## Rating tables

The first report showed a relativity of 1.2·10⁻¹⁹ for `poly(credit_score, 2)[1]`. Orthogonal columns
have unit norm, so their coefficients grow with the root of the row count, and at 40 billion rows
the relativity would be 0 or infinite. Such variables are now tabulated per power of ten.
