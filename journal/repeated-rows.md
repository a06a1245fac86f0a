# Finding repeated rows

Since 0.6.0, a [recorded row identity](row-identity.md) replaces the tests for legitimate repeats below.

Retried appends, leftover parts and half-finished overwrites gave complete fits that were up to 61
standard errors off. Row counts cannot see them, so workers send samples of salted row hashes. All
times are from a shared machine with a load average of 14 to 30 on 32 cores.

## Which rows are sampled

| Option | Result |
|---|---|
| One digest for each file | Sees only equal files. Kept beside the sample, since it is exact at any size |
| Each file's 64 smallest hashes | Files of different sizes have different thresholds, and a slice of a large file is missed. Not built |
| A fixed rate | Too sparse for a small dataset, or too large for a big one. Not built |
| Every hash below a threshold, at the rate 100 / sqrt(N), and at least 2^18 rows | Chosen |

m repeated rows with a mean residual of one standard deviation move an estimate by m / sqrt(N) standard
errors, so the rate samples 10 of the rows that move it by 0.1. Three matches are required, and
P(Poisson(10) < 3) is 0.28%. With 8 million rows, 283 repeated rows in a 2% night were missed for 0 of
200 salts, and 1,700 in a delivery of half the dataset for 0 of 200. Workers sample 1.25 times as
densely, so a shrinking dataset is not read again at once.

A small file inside a large one is found only with the sample's probability. An exact answer would need
either all hashes of every file or a second read of the old files.

## Where the samples are

| Option | Result |
|---|---|
| In the store | 226 MB at 40 billion rows, which compression cannot shrink. Needs a migration. Not built |
| Broadcast the new samples, and compare on the workers | 4.5 MB to each of 800 workers every night. Not built |
| With every scan reply | No further exchange, but every replica hashes, and a fit's scan would wait for it. Not built |
| A pass in a job | A second scan of all workers, and unused columns in the cache. Not built |
| Saved by the workers, and merged in the leader's memory | Chosen: one exchange, with one holder of each new file |

A block of the next snapshot is always held by a worker that answers, so its sample can always be
recomputed. That also gives snapshots of format version 1 their samples. A new leader first asks all
holders for saved samples, and has the rest read.

With simulated replies for 40,000 files of a million rows on 800 workers:

| Step | Seconds |
|---|---|
| First commit, or the first of a new leader: 226 MB of samples, about 1 GiB of memory | 13.7; 11.2 with a merge sort |
| A night of 800 files, 4.5 MB: the four rules without rows | 0.11 to 0.22 |
| Its comparison, by binary search in 25 million hashes | 0.24 to 0.30 |
| The same with a bitmap of occupied intervals and a merge sort | 0.15 to 0.16 |
| The same if every row is a common value (before the bitmap) | 1.0 to 1.2 |
| The merge into the index, in a thread after the response | 0.5 to 0.9 |

## Time on a worker

`benchmarks/commits.py`, 50 million rows of 19 columns on one core; a night changes 2 million rows.

| Version | First commit | Night, median |
|---|---|---|
| 0.2.0, one run | 0.06 | 0.09 |
| With samples, four runs | 5.8, 6.0, 7.9, 9.1 | 0.32, 0.37, 0.46, 0.48 |

Decoding and hashing take about half each. A text identifier first cost 1.2 to 1.9 s per million rows,
because the reader built a dictionary of Python strings. Text without a dictionary is now digested in
Arrow's buffers, in 0.11 s.

## Legitimate repeats

| Option | Result |
|---|---|
| Refuse any match | Refuses every dataset without an identifier. Used with a key |
| Compare with the repeats within files, assuming exchangeable rows | Files of one region share more than random ones. Not built |
| Test that a value's copies are spread more evenly than any mixture of binomials, for each file and for the delivery | Valid for independent files of any distributions. Missed half a file among 200 in four of the simulated kinds of data |
| Also test pairs of files | Found those, in 4 of 4 seeds each |
| Also require twice the share of rows that already recur | Accepts policy-months from the third month on |
| Without an identifier, also require the shape of a copy | Chosen |

The tests of independence passed all simulated independent data and then failed on real data. freMTPL2
without its identifier has runs of policies that recur, up to 90% of a file of 3,400 rows, and its first
commit was refused at 200 files. The second month of policy-months was refused too: it cannot be told
from a corrected export, except that an export usually has an identifier. Workers now report whether an
integer or text column is distinct. Without one, an overlap counts only if a file is 97% contained in
others, or an overwrite shares more rows than the files that it replaces. This gave up the slice of 5%
of a file in such data, which the pair test had found among a million equally likely values.

Simulated correct deliveries (12 kinds of data in `tests/support/repeats.py`, 12 shapes, 12 seeds) are
refused only for policy-months of 30 or 50 rows, in which whole months are equal. With 100 or fewer
distinct rows, only exact copies and compactions are found, and with fewer than 16 nothing is.

## Cases that an independent check closed

| Case | Options | Chosen, and its cost |
|---|---|---|
| A small file whole inside a larger new one | Read the old files again; keep all hashes of small files; probes | Each file with fewer than 200 expected entries lends its 4 lowest hashes, and workers look for them in every new row. Small new files are read twice, in one more exchange. Looking takes 5 ms per million new rows for one small file, and 9 to 12 ms for 1,000. A small *new* file inside a committed one would need the old files, and stays with the sample's probability |
| A key as text and as an integer | Only canonical digits, as before; any decimal spelling | Signs, leading zeros, 19 digits and `.0` count. The distinct text keys `042` and `42` are now refused as a repeat. That is loud, while a padded key that a CSV round trip made an integer doubled rows silently |
| `NAME.tmp`, `NAME._COPYING_` | Skip them in the scan; refuse them in the rule | The rule, since a snapshot of 0.2.0 may have such a path. A truncated one refuses a stated total too, because it can be half of a restatement |
| `.NAME.parquet`, `_NAME.parquet` | Both; neither | Only the first is a delivery. The messages tell users to begin a name with `_` to set a file aside |
| `--expect-rows 0` | Make 0 invalid; require `--remove` | `--remove`, for any stated result without rows, so a list of empty files is covered too |

Small files of freMTPL2 without `IDpol` were refused because a file with no row of its own counted as a copy,
even if its rows were spread over a cluster of files. The table has the refused files of a first commit,
for two salts.

| A file without rows of its own is a copy | 1,500 files | 3,000 | 6,000 |
|---|---|---|---|
| Always | 39, 26 | 77, 65 | 8, 2 |
| If two files cover it | 0, 0 | 0, 12 | 0, 0 |
| If one file covers it, or most files have no rows of their own (chosen) | 0, 0 | 0, 0 | 0, 0 |

Without a key, a contained file of 3 to 800 rows was found in 204 of 204 simulated commits on 9,000 to a
million distinct rows or, on 600 rows, 48 of 60. The 12 misses had 10 rows: too many shared for probes to count,
and too few for the statistical tests.
