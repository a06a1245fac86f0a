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
| Refuse it until the user states an identity | No partial repeat passes unasked, but every first use of data with equal rows needs an option, and so does the first night of such a dataset after an upgrade. Not built |
| Choose `all_columns` up to a small share of repeats | A threshold again. Data with rare chance repeats would be refused on a later night, when nobody attends. Not built |
| Choose `none`, and print it | Chosen. By itself, it accepted a first export that had run twice, with its leftover parts |
| Also refuse to choose if every sampled row of a file occurs exactly twice | Added. It is a refusal with one remedy, and happens once for a dataset |

A dataset of an earlier format is judged by its committed rows alone, so that its next delivery cannot
switch the check off by repeating them.

Deleting the digest that ignores times of day and partition values made two failure scripts wrong again
(`keyless_rewrite_doubles_rows`, 3.8 SE, and `spare_copy_outside_partition_doubles_rows`, 4.4 SE). It is exact, so it
came back, without its two thresholds: different values of a partition column now always tell files apart.

## What is lost

Under `none`, which one duplicate row in the first commit selects, these scripts of `commits/` count rows
twice again. A key refuses the first two, and `--row-identity all_columns` the first three.

| Script | Rows that count twice | Drift |
|---|---|---|
| `few_duplicate_identifiers_disable_overlap_check` | 2,000 of 16,008 | 5.0 SE |
| `one_duplicate_row_disables_doubled_check` | 4,000 of 16,001 | 4.9 SE |
| `keyless_partial_repeat` | 2,000 of 16,002 | 5.0 SE |
| `compaction_with_new_input_doubles_rows` (three of a directory's five files) | 9,000 of 15,000 | 1.5 SE |

The last one needed three sort orders of all blocks, one of them by file time. A compaction of a whole
directory is still found, by sums over a hash of the directory that the index keeps for each block.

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
