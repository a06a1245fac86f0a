# Blocks that differ from the snapshot in every commit

## Problem

A commit examines the difference between the workers' copies and the snapshot. Three kinds of block stay in that
difference although nothing happens to them: a tombstoned copy, a renamed block (the snapshot has its former
paths), and a block with a silent holder (the snapshot keeps the holder). Their cost grew with the dataset's age.
`--remove` and, on data with few distinct rows, the compaction search visited all blocks too.

## Design

`SettledBlocks` is the workers' table with those three differences applied, so its difference from the snapshot is the
delivery again. Like `HeldCopies`, it is a function of its arguments, and its previous version only saves time. A settled
block is examined if a changed block has its present or former path, or if it is a tombstone whose file has changed. `--reinstate`
and a whole `--files` list examine all. `test_commit_histories.py` compares every outcome with the examination of all blocks.

| Option | Outcome |
|---|---|
| Compare with the workers' table at the last accepted commit | Not built. A refusal, a new leader and files that `--files` left out would each need a rule |
| Keep a silent worker's last inventory | Not built. A block whose holders are all silent must count as missing |
| Search a compaction's inputs only in the outputs' directory | Rejected: it passes a month that was merged into another directory |
| Update the compaction search's three orders in each commit | Not built: an estimated 0.5 s. Idle time sorts them anew, only if most blocks share their lowest hashes |

## Measurements

At 1.5 million files, single runs on a busy machine. The first rows are whole nights, of which a usual one took 1.2 to 1.6 s;
the silent workers are `commit_dataset` alone, which usually takes 0.15 s.

| Case | Before, s | After, s |
|---|---|---|
| A night with 24,000 tombstoned blocks | 4.9 | 2.0 |
| The same, if it lists only 1,000 of them | | 1.3, against a usual 1.0 |
| The core's idle work after a removal, once it finds the removed files by path | 20 | 3 for a month |
| A list without `--incremental`, refused once 50,000 files are unlisted | Over 85, and 0.9 GiB | 1.4 |
| One silent worker: its first night; later ones | 1.1; 0.76 | 0.7; 0.22 |
| 40 silent workers | 28; 17.5, and 0.5 GiB | 16; 0.28, and 0.1 GiB |

The prefix search of `--remove` replaces a text search of 0.2 s, and was not timed alone. The compaction search with sorted orders
was not timed at this size.

## What remains

- A worker that falls silent or returns costs that night 0.1 ms for each of its files, which is 0.4 s after five years.
- A commit that changes hundreds of thousands of committed blocks, such as a move of all, keeps them as objects: about 1 GiB
  for 1.5 million, with stalls of 0.4 s or more. `Difference` would need packed sets.
- The night after a large removal settles its tombstones, in 0.1 ms each. Idle time could.
- A glob without a selective prefix, such as `*/month=01/*`, still searches the table's text. With few distinct rows, a commit
  still makes one NumPy pass over each order: adjacent blocks with a given sum cannot be indexed.
- The runs of a first commit have their blocks in hash order, so removing any of them rewrites all runs in idle time: 4 s and 1.1 GB.
- With worker-local paths, each entry of `--files --incremental` that lacks its worker is looked up on every worker.
