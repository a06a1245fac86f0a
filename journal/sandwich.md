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

## Accuracy on small data

120,000 rows on seven workers with 1% to 40% of the rows each gave errors up to 10% from R's. The product
of two workers' leaves was taken at the coarser one's depth, so each small worker added about as much noise
as a large one. The figures are of a Poisson model with 13 coefficients and six rows a policy, split by
month. The reference is the formula of `vcovCL` in NumPy; three seeds were also within 0.8% of R itself.

| Option | Seeds | Standard deviation | Worst error | Seeds beyond 3% | Seconds |
|---|---|---|---|---|---|
| One sketch, at the coarser depth | 100 | 2.16% | 9.0% | 93 | 0.16 |
| The finer depth | 40 | 1.12% | 3.9% | 5 | 0.27 |
| The same, with 4 hash functions | 40 | 0.61% | 2.0% | 0 | 0.61 |
| **The same, with 8** | 100 | 0.43% | 1.4% | 0 | 1.06 |

| Worst error of 100 seeds | Before | After |
|---|---|---|
| Six rows a policy, split at random | 6.6% | 2.2% |
| Twelve adjacent rows a policy | 6.7% | 1.1% |
| Two nearly independent rows a policy, split at random | 10.2% | 1.7% |

The finer depth needs no knowledge of the split: if P is the product of all rows with the pooled leaves,
and M that of the leaves with each other, P + P' − M has each pair of leaves once at the deeper one's depth.
It gains little on even workers (2.13% to 1.80%). Four hash functions reached 2.97% there within 40 seeds,
so the limit is eight, and the count falls to one at 2¹⁹ rows.

The cost is disclosure. Each bucket still has 10 rows, but the workers sent 0.47 to 0.53 sums a row in all.
That cannot give the rows, but it can give the clusters' sums on a worker with several rows a cluster,
to someone who has their identifiers. No cheaper way was found: m sums estimate a product with an error of
about 1/√m, however they are formed. Buckets of exactly 10 rows, and both directions of each pair, would
gain the same accuracy from fewer sums by derivation, but depend on a split that may change between exchanges.

A wrong guess: the second exchange seemed needless when the stated excess error is zero. With one small
worker among large ones, it is that exchange that makes the excess zero.

## Levels of one row or one cluster

With 60 regions as both levels and clusters, and no effect, R gives the levels errors of about 0.002, where
the model's are about 0.17. The fit makes each cluster's score zero in the direction of its own level.

| Option | Outcome |
|---|---|
| Count each level's rows and clusters | Misses cells, slopes, references and spline columns |
| Small eigenvalues of the sandwich | They also come from a level with little variance, from a loose tolerance and from the sketch's noise |
| Bell and McCaffrey's correction | Needs each cluster's information matrix, and is undefined in exactly these cases |
| The information with a random sign for each cluster | A level of k clusters looks like one with the probability 2^(1−k) |
| **The information with weights 1, u and u², for a uniform u of each cluster** | Chosen |

With those matrices H, A and B, the null space of B − A H⁻¹ A is almost surely the span of the directions
that change one cluster alone. It does not depend on the responses, the split or the tolerance, and sends
three p × p matrices. The pass runs only if the sandwich has under a tenth of the model's variance in some
direction. In the example, the error of a slope beside the levels stays, and is R's 0.0163772 on one worker
and 0.08% more on four. Levels of two clusters keep R's errors, which are still too small.

The clusters are counted by HyperLogLog with 16,384 registers: the worst of 400 counts was 2.0% off.
Hashes of identifiers can be enumerated, so they travel only if there are at most about 1,100.
