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

## Large moves

A move of a fifth of the files changes every bucket, so it copies the block table as often as a move of all.
Single runs with 800 emulated workers and SQLite on a busy machine, of 1.5 million files unless stated.

| Change | Before | After |
|---|---|---|
| A scan reply with over 16 changes waits in the backlog. Only its bytes counted, so 800 short deltas ran in one iteration of the event loop | A stall of 1.03 s for 80,000 of 400,000 files | Not measured at that size |
| `key_sets.py`: beyond 65,536 keys, the sets of `Difference` are packed or are views. A refit lists no renamed blocks, and `SettledBlocks` shares buckets with the workers' table | 2.20 GiB for 300,000 files | 1.74 GiB; 2.07 for all files |
| The check for uncommitted files releases an inventory of which most files have changed | 2.07 GiB | 2.05 GiB. Before the plan, 1.90 against 1.93 to 2.00 |
| No job starts early on a commit of over 8,192 changed blocks, and the path index does not concatenate its records | 2.05 GiB and a stall of 0.54 s | 1.80 GiB and 0.44 s, in the same 410 s |

## What remains

- A worker that falls silent or returns costs that night 0.1 ms for each of its files, which is 0.4 s after five years.
- A moved block stays different in the workers' table and the snapshot, which keeps 0.2 GiB after a large move. A second large
  move peaked at 2.2 GiB, and was not measured after the last row above. With `--files`, the changed blocks are still objects.
- A move takes 0.3 ms for each file, and makes a new plan although no holder changes.
- The night after a large removal settles its tombstones, in 0.1 ms each. Idle time could.
- A glob without a selective prefix, such as `*/month=01/*`, still searches the table's text. With few distinct rows, a commit
  still makes one NumPy pass over each order: adjacent blocks with a given sum cannot be indexed.
- The runs of a first commit have their blocks in hash order, so removing any of them rewrites all runs in idle time: 4 s and 1.1 GB.
- With worker-local paths, each entry of `--files --incremental` that lacks its worker is looked up on every worker.
