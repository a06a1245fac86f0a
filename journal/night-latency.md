# The latency of a night

A night is `dataset commit` and then `refit FILE`. The target is 1.5 s with 40,000 files on 800
workers. All figures are from one shared 32-core machine at load averages of 14 to 68.

## Probes of small files

Adding 800 files of 100 rows to 40,000 had gone from 0.6 s to 5.3-6.2 s. Every small file lends four
probes, so each request carried 160,000, and a worker converted and sorted them for each file.

Probes are a file's lowest hashes, so a sample of the new rows with a higher maximum contains most of
them. The coordinator now picks the maximum that minimizes the hashes sent in both directions, up to
2^21 sampled rows before the workers' margin, and sends only the probes above it. It finds the same
probes, and truncates the samples before it indexes them.

With 50 real workers, four nights' commits took 0.80 to 1.02 s, and 0.35 to 0.46 s of coordinator CPU
time (earlier run: 1.4 to 1.9 s). A rerun of the old code did not finish a night within 170 s; nearly
all of that passed before its first fit. That may explain a commit that once had no response for 60 s.
Neither reading nor `tests/coordinator/test_sample_faults.py` showed a lost wake-up.

Still slow: tens of thousands of tiny files beside hundreds of millions of new rows. The probes are
then sent as before.

## One new file for each worker

Only one holder read a new file, but the choice was greedy. For 800 new files with two replicas, the
refit's schedule gave 124 workers two files on a ring, and 13 workers three with random replicas.
Augmenting paths give every worker one, in 4 ms. The commit uses the same function. These are
counts: emulated workers read nothing, so the gain in seconds is unmeasured.

## Hashing

Fused loops for floats and dictionaries cut `hash_rows` from 56 to 21 ms per million rows of 19
columns under the profiler, and a file's whole sample from 0.10 to 0.073 s. The rest is decoding. The
hashes are bit-identical.

## The merge of the sample index

At 40 billion rows the merge takes about a second of CPU time, and ran during the refit. It now waits
until no job is open, for at most 3 s. A fixed delay of 3 s failed: with a second between nights, the
next commit did the merge and took 1.2 to 3.2 s instead of 0.7.

With 800 emulated workers and 40,000 files of a million rows (two alternating runs, medians of three
nights, all changes together):

| Seconds | Before | After |
|---|---|---|
| Commit | 0.62, 0.51 | 0.68, 0.60 |
| Refit | 0.86, 0.73 | 0.81, 0.81 |
| Leader's CPU time during the refit | 1.29, 1.14 | 0.45, 0.52 |

So with spare cores the wall time did not improve, and the commit may be 0.07 s slower. A commit that
follows the refit within about 1.5 s waits for the merge.

## Profiled and left

- The client needs 0.3 s of CPU time for a refit of 40,000 files: 0.11 s of imports, and 0.03 s to
  validate each of the two 5 MB results. Skipping the block list would weaken that check. An ASCII
  file is no longer transcoded, and the block list's columns are prepared after the commit; neither
  was timed alone (the profiles suggest about 10 ms each).
- A commit makes about ten passes over all blocks, 0.23 s in total and none above 0.05 s. An
  incremental `ReplicaIndex` must still visit every file entry; its estimated gain was 25 ms.
  Requesting samples before the rules run could hide about 0.1 s, but wastes a read if probes follow.
- The first refit after a `fit` runs `levels` and `summary` before its round, because a fit's result
  lacks the claim shares that choose the basis. With 100-row files they took 0.56 s of 9.7 s.
