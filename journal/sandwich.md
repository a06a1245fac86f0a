# Clustered errors without moving clusters

Errors on repeated policies were too small, and a policy's months may be on any worker. Three aims
conflict: one answer for any split, no bucket with single rows, and 1% error.

## Options

| Option | Outcome |
|---|---|
| One sketch of 4,096 buckets | Invariant, 1.1%, but a worker with 3,000 rows would send single rows |
| Buckets from the pooled row count | Invariant, but 12,000 rows give about 10%, and a tiny worker still sends rows |
| Buckets from the smallest worker | One worker with 10 rows would leave one bucket |
| Dense signs, so that each bucket sums all rows | Invertible when there are more buckets than rows |
| Masks that cancel between workers | Invariant, but needs key exchange, and breaks when a task is split again |
| Packing three fixed-point numbers in a float | A third of the traffic, but rounding depends on the split and heavy tails overflow |
| **A tree of nested buckets** | Chosen |

Only the last was built; the others were rejected by derivation.

A thread splits a bucket only if each half is empty or has 10 rows. The tree depends on counts and not
on signs, so the estimate stays unbiased. Products within a thread need no coarse bucket, so each sends
them as one p × p matrix: exact by cluster on small data, and by fine bucket otherwise. With coarse
buckets, a second exchange broadcasts the pooled fine buckets and returns their product with all rows.
That product does not depend on which rows were coarse, so the planner may split the rows anew.

What remains is the product of two small workers' scores, at the coarser one's resolution. No exact
form of it avoids one of them revealing its buckets, so small data depends on the split, within the
stated error.

## Measurements

- 30,000 rows in 5,000 policies, split by month over three workers, 100 hash functions: the stated
  deviation is 2.7%, the measured one 1.9% and the bias −0.08%. The statement is conservative, because
  it uses shares of the workers' own squares, and clusters that span workers have larger ones.
- freMTPL2, clustered by identical covariates, in three splits with one worker of 678 rows: the errors
  agree to 3·10⁻⁶, and the four that were compared are within 0.5% of `vcovCL`.
- Wrong guess: 60,000 policies on two workers were expected to be invariant. Errors differed by 5·10⁻⁴,
  presumably through a bucket that was sparse on both. With 200,000 policies they agree to 5·10⁻⁵.
- The full coarse tree doubled the replies: 33 MB from 8 workers. From 2²² rows it stops three levels
  earlier (21 MB), and from 2³⁰ rows five. 800 workers were not run; 1.7 GB is arithmetic.
- The scatter costs 1.6 to 2.5 ns per row and term. Narrow indices, padded strides and a loop without
  branches gained nothing beyond noise, so it stays one generic kernel.
- A sandwich has the inverse information twice, so the last round's 1% could become 2%. Beyond 0.2%, H
  is summed again: 0.04 s of 0.32 s at 20 million rows.
- glum 3.4.1 on the same 20 million rows, dense float64, 8 cores, one run: 16.3 s to fit and 22.0 s for
  robust errors, against 0.32 s in all. Its clustered errors ended in an `IndexError`. With
  categorical matrices it took 44.8 s and 34.8 s.

The drift bound stays in model-based errors. The robust error of a level with one row is 0, so a bound
in robust errors need not exist.
