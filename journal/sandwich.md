# Clustered errors without moving clusters

Errors on repeated policies were too small, and a policy's months may be on any worker. Three aims
conflict: one answer for any split, no bucket with single rows, and 1% error. The tree of the next four
sections was replaced by [a keyed rotation](#a-key-that-the-coordinator-lacks), which meets all three.

## Options

| Option | Outcome |
|---|---|
| One sketch of 4,096 buckets | Invariant, 1.1%, but a worker with 3,000 rows would send single rows |
| Buckets from the pooled row count | Invariant, but 12,000 rows give about 10%, and a tiny worker still sends rows |
| Buckets from the smallest worker | One worker with 10 rows would leave one bucket |
| Dense signs, so that each bucket sums all rows | Invertible when there are more buckets than rows |
| Masks that cancel between workers | Invariant, but needs key exchange, and breaks when a task is split again |
| Packing three fixed-point numbers in a float | A third of the traffic, but rounding depends on the split and heavy tails overflow |
| A tree of nested buckets | Chosen at first; its last form is in commit d0d7b07 |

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
| The same, with 8 | 100 | 0.43% | 1.4% | 0 | 1.06 |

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

## Repeated sketches were a leak

The eight hash functions were withdrawn. With the cluster identifiers, 0.5 sums a row determine each cluster's
score, and that is its covariates times a number. Counting showed that one sketch had the same fault: 10 rows
are one policy if its 12 months are adjacent. The limit must be on clusters as well as on rows.

The table has the standard deviation of the errors, the worst error, and the seeds of 100 with any of 13
errors beyond 3%. The designs in the middle are simulated by `experiments/cluster_buckets.py`. They cut each
worker's clusters, in the order of its own hash function, into buckets of just 10 rows and 5 clusters. "Both"
weights the two directions of a pair by their bucket counts, which is the least variance.

| Design | 6 rows, by month | 6 rows, at random | 2 rows, at random | 12 adjacent rows |
|---|---|---|---|---|
| Eight trees, 10 rows a bucket | 0.43%, 1.4%, 0 | worst 2.2% | worst 1.7% | worst 1.1% |
| Exact sizes, the finer direction | 0.75%, 3.8%, 1 | 0.84%, 3.1%, 1 | 1.00%, 3.3%, 3 | 2.70%, 12.7%, 99 |
| Exact sizes, both | 0.65%, 2.4%, 0 | 0.73%, 2.5%, 0 | 0.85%, 3.1%, 1 | 2.23%, 8.5%, 91 |
| The same, with only 2 clusters a bucket | 0.68%, 2.9%, 0 | 0.70%, 2.9%, 0 | 0.90%, 2.7%, 0 | 1.41%, 5.0%, 41 |
| **One tree, 10 rows and 5 clusters** | 1.28%, 7.0%, 31 | 1.28%, 5.1%, 32 | 1.38%, 5.4%, 32 | 3.18%, 12.6%, 100 |

No design within the limit has 3% on every split, so privacy decides. Exact sizes with both directions nearly
reach it on three splits, but are safe for one reply only, by derivation. With a hash function for each sender,
a task that is split again or a nightly refit adds independent equations until they suffice. With a fixed one,
a new cluster moves the later boundaries, and differences give single clusters. The tree's boundaries are fixed,
so a repeated request returns the same sums or their parts. The weights also need one split in both exchanges.

| 120,000 rows, by month | Eight trees | One tree |
|---|---|---|
| Sums a row, over the seven workers | 0.47 to 0.53 | 0.051 to 0.066 |
| Sums a cluster, with 12 adjacent rows | 5.1 to 7.9 | 0.12 to 0.13 |
| Replies of one worker | 6.8 MB | 0.85 MB |
| Seconds of the fit, three runs | 0.95 to 1.22 | 0.20 to 0.27 |

Rejected by derivation:

- A control variate needs a predictor of a cluster's score that both workers know. Neither knows the other's
  residuals, and the products within a worker, which are exact already, say nothing of their signs.
- Sketching only the residual, with the receiver's covariates, is biased if those vary within a cluster.
- Noise on each cluster's score costs as much variance as merging clusters does.
- With adjacent rows nearly all products between workers are zero, but to know which reveals identifiers.

A thread bounds the clusters of a fine bucket from below by the distinct values of five more hash bits. The
rule of five clusters alone would leave 12 sums for 60 regions, so a bucket of 250 rows is exempt: that is 20 years
of a policy's months. That still refused the refit of a stored fit with 1,600 rows in regions, at 35%, so 1% of
the pooled rows is exempt too. The second exchange adds p linear equations, which matter only on a worker with about p clusters.

## A key that the coordinator lacks

Every design above assumed that the coordinator knows the projection, and that alone caused the leak. Now the
workers share a key. Each count-sketches into the same m buckets, and applies the same keyed orthogonal
transform: three rounds of a permutation, signs and a Fourier transform. A uniformly random rotation would leave
only the replies' inner products; that three rounds are as good is an assumption, tested by correlation and
kurtosis only. Unlike masks, it needs no key exchange and survives a new split. The tree, its size limits, the
second exchange and the refusal at 15% are gone.

`experiments/cluster_sketch.py` runs the real fit with new rows and a new key for each of 100 seeds. The
columns are those of the last table of designs. The first two have the same rows, so they now agree.

| Design, with 16,384 buckets | 6 rows, by month | 6 rows, at random | 2 rows, at random | 12 adjacent rows |
|---|---|---|---|---|
| One bucket for each cluster | 0.56%, 3.2%, 1 | 0.56%, 3.2%, 1 | 0.57%, 1.9%, 0 | 0.53%, 3.8%, 1 |
| **One in each of four sections** | 0.52%, 2.1%, 0 | 0.52%, 2.1%, 0 | 0.56%, 2.0%, 0 | 0.55%, 2.2%, 0 |

- Wrong guess: 3% is 5.4 deviations, so one bucket seemed enough. The tails are heavier than normal, presumably
  because a few policies dominate a rare level and two of them collide. Four sections have the same variance, and
  a collision counts a quarter. They cost four scatters, so data beyond 2²¹ rows keeps one.
- Three seeds were within 1.1%, 0.9% and 1.3% of R's `vcovCL`.
- The rotation takes 4 to 7 ms for 60 parameters and 4,096 buckets, and 15 ms for 13 and 16,384, in each task.
  A small fit's reply grew from 0.85 to 1.7 MB. At 60 parameters and 2³⁰ rows it fell from 2.1 to 2.0 MB.
  These sizes are arithmetic.
- The rotation depends on the estimate and the model, so two fits cannot be subtracted. The hash must not: the
  estimate's last digits depend on the split, and a repeated fit would have other errors.
- The coordinator already has the hashes of up to 1,024 clusters, to count them. It sends them back as a
  collision-free index, so regions are exact on any split.
- A small fit's tasks also send the products of their own clusters. They are used only if there is one task.
  Correcting each task's share would be more accurate, but depend on the split.
- The setting names a file, because a replacement child gets its settings on its command line.

One leak remains by derivation. A task with at most p clusters has a reply that spans their directions, so its
products with another reply give that worker's buckets for those clusters.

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

## The cost of 256 segments

A cluster's score goes into 256 buckets, which makes 15,360 additions with 60 parameters. That loop took 9 of the 10 µs for each cluster, because its
length was unknown to the compiler, and each tile of 4,096 clusters loaded all 16 MB of buckets from memory in random order.

| Variant | ns for one vector of 8 parameters, on a busy machine |
|---|---|
| 0.5.0 | About 4.5, from the whole fit |
| One vector instruction for each addition, tiles of 2,048 clusters | 7 to 9 |
| The same with 8,192; with 32,768 | 1.9 to 3.0; 1.5 |
| Reading each segment in order first, with 2,048; with 32,768 | 2.5; 1.3 |
| **Four segments for each loaded score, and tiles of 32,768 that span batches** | 1.2 |

Wrong guess: a segment of 32 KiB fits in the first-level cache, so 0.5 ns seemed possible. The scores stream through the same cache and evict it.

A fit of a frame with 4 million rows, in three alternating runs, took 13.9 to 17.6 core-seconds against 0.5.0's 40.8 to 43.9 with one row for each cluster, and
3.1 to 3.6 against 6.5 to 7.4 with policy-months. The hash is unchanged, and the errors agree to 15 digits. A fit without clusters takes 1 s, so most of the gap remains.
Fewer segments would close it, but then two colliding clusters of a small level move its error by more than 1%. A first sketch with more buckets and fewer segments
does not help: 128 segments need 2¹⁹ buckets, and 64 need 2²¹, for the same tail.
