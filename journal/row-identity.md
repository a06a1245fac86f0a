# A recorded row identity

This replaces the section "Legitimate repeats" of `repeated-rows.md`. The sampling there still holds.

## Problem

Release 0.5.0 decided at every commit whether a dataset's rows may repeat. It used tests of
underdispersion, a guess at an identifier column, and ten tuned constants, in 1,159 lines. A second month of
unchanged policies and a second export of the first month leave the same files, so each fix moved a
threshold. The comparison of partition names had the same fault: W3 (a copy under another value counts
twice) and R13 (`fire_theft` is taken for a copy of `fire`) are the two sides of one threshold.

## Choice

The dataset records whether its rows are distinct: by a key, by `all_columns`, or not at all (`none`).
Distinct rows get the sampled check, in which any match refuses. The only remaining probability is that
of hash collisions, and the permitted number of matches is now computed from the Poisson tail. The former
fixed minimum of 3 would have refused about 2% of first commits of 200 billion rows (computed: 0.6 expected
collisions).

| A first commit whose sample repeats rows | Result |
|---|---|
| Refuse it until the user states an identity | Every first use of data with equal rows needs an option. Not built |
| Choose `none`, and print it | Built first. One duplicate row switched the check off, and three failure scripts counted 2,000 to 4,000 of 16,000 rows twice again, about 5 SE each |
| Choose `none` only if most rows recur. Otherwise accept the repeats, print their share, and choose `all_columns` | Chosen. The share only decides whether a later commit asks: data with a few legitimate repeats is refused once, until `--row-identity none` |
| Also refuse if every sampled row of a file occurs exactly twice | Added, since a first export that ran twice was accepted with its leftover parts |

The share is measured against the sample's expected size. The sample itself can lack all of a few common
values, and then looked distinct.

A dataset of an earlier format is judged by its committed rows alone, so that its next delivery cannot
switch the check off by repeating them.

Deleting the digest that ignores times of day and partition values made two failure scripts wrong again
(`keyless_rewrite_doubles_rows`, 3.8 SE, and `spare_copy_outside_partition_doubles_rows`, 4.4 SE). It is exact, so it
came back, without its two thresholds: different values of a partition column now always tell files apart.

Sums over whole directories alone missed a compaction of three of five files
(`compaction_with_new_input_doubles_rows`, 1.5 SE). So a new file is also compared with each run of its neighbours
by path or by size, through prefix sums of their digests. The orders of all blocks, one of them by file time, are gone.

## What is lost

- Under `none`: a part of a file among new rows, and a compaction whose inputs are adjacent in neither order.
- In the commit that chooses the identity: repeats that make up no whole file. It prints their share. Since 0.7.0, it [refuses most partial retries](remaining-repeats.md).
- Without a key, rows of plain files that are exported again after a column was dropped, as in 0.5.0. A Delta log states
  the drop, so those columns stay out of the hashes. Deleting that rule let a repeated batch commit, and it was restored.
- A partition that is copied under another value, with a key that has the partition column or without a key.
  A delivery does not list it.

## Time

Commits on one worker, with four cores of a shared machine: the range of three alternating runs, each the median of five
nights. The differences are within the noise.

| Rows | Files, and those of a night | 0.5.0, seconds | Now |
|---|---|---|---|
| Distinct | 10 of 5,000 rows, and 1 | 0.041 to 0.053 | 0.044 to 0.055 |
| Distinct | 1,000 of 20,000 rows, and 20 | 0.084 to 0.133 | 0.086 to 0.139 |
| Common values | 10 of 5,000 rows, and 1 | 0.050 to 0.053 | 0.038 to 0.046 |
| Common values | 1,000 of 20,000 rows, and 20 | 0.105 to 0.126 | 0.067 to 0.132 |

## A kept block without a holder

A delivery must commit while each added block has a holder. But the index is a cache: after the loss of a
coordinator's disk, or for the search for a very small file, the comparison needs the holders of old blocks.

| Option | Result |
|---|---|
| Refuse, as 0.5.0 did after 60 s | A silent worker refuses a correct delivery |
| Compare with the blocks that answer | A repeat of the others' rows would be fitted once they return |
| Keep the samples in the store | 226 MB at 40 billion rows, and the search still needs the files |
| Compare with the blocks that answer, and finish before the first result | Chosen |

A job needs every row, so when it has its result, the holders have returned. The snapshot's record names the
last snapshot whose comparison was complete, and the leader compares everything that was added since,
before it saves a result. Later snapshots inherit that record until one has been verified. The leader keeps
the verified ids only in memory, so a new leader compares once more.

A change of a column's type is a statement about the kept blocks too, and still needs their holders.
