# Delta tables

The rules for commits and jobs below are superseded by [the table resolver](table-resolver.md).

In a trial of 22 nights, late claims rewrote plain files, and after eight nights half of an approved snapshot
was gone. A Delta table keeps removed files until a vacuum, but scans refused it. `deltalake` now reads the log.
The rejected options below were reasoned about, not built.

## Removed files

They must serve earlier snapshots, and no commit may count them.

| Option | Result |
|---|---|
| Report them as ordinary files, and rely on tombstones | A file that was added and removed between two commits has no tombstone, and a deleted one would stay in the snapshot |
| A second list in the inventory | Needs its own differences, digests and task bits |
| A flag in each entry, `is_live` | Chosen. Assignment ignores it. `HeldCopies` skips such entries, so to the rules a removal is a deleted file |

A delete of a whole partition adds no file, and its old files still serve, so a forgotten commit would have gone
unnoticed. A file that enters or leaves the table therefore takes the log's status change time as its own, and a
job is refused if a file of its snapshot has left after the last commit. A file that the worker never saw live
has the time 0: a replica whose files arrive before its log refuses no fit.

## The identity of a removed file

It includes the partition values, and `deltalake` gives those only for one version's live files.

| Option | Result |
|---|---|
| Load earlier versions until each file is found | Versions times files for each stray file, and it fails once the log has expired |
| A dry run of `vacuum` | Lists paths without values |
| The worker's saved record, or else the directories' text cast to the table's types | Chosen. A wrong guess gives another identity, so the block is unavailable, never wrong |

Values are formatted from their type, since Spark's `1970-01-02 08:45:00` and deltalake's `1970-01-02T08:45:00Z` are one
instant. Integers, dates and text keep the identities that they have in a plain directory. The column has the table's
type: by inference, a text column of `1` to `4` would have been one slope instead of a factor.

## New files with a tombstone's bytes

`deltalake` writes equal rows as equal bytes. A partition that is deleted and appended again is then a tombstone
under a new name, which a commit leaves out.

| Option | Result |
|---|---|
| Always require `--reinstate` | An ordinary append needs an option |
| The path in the identity | A converted directory loses its snapshots, and a renamed copy is no replica |
| Take it back if the stated result needs it | An old disk has the stated row count after any merge that only updates |
| The same, if the log dates it after all blocks that leave | The first version. After a delete nothing leaves, so an old disk could stand in for a missing delivery of equal size |
| The same, and after every change time of the last commit | The second version. It compared the writer's clock with the workers'. With the writer an hour ahead, an old disk brought 1,038 deleted rows back in a test; an hour behind, an append was refused |
| The same, if the table's version is above any that a commit saw | A restored backup that is written to passes it, and so does `RESTORE` |
| The same, if no commit had the block at its present path | The third version. In a random history, an overwrite with earlier bytes had reached only the primary. The replica met the stated row count, so the commit reported no change |
| A tombstone at a path that it never had is a new file, whatever is stated | Chosen: writers name files by random UUIDs. A commit saves a hash of each path of a removed block among the committed identities, 32 bytes for a block |

## Features

Deletion vectors would make a block's rows differ from its file's, in every reader and cache. Column mapping would rename
columns per version. Both are refused, but only when in use: a table that merely lists the feature is read.
Other reader features need an entry in a list. A refused table has no live file, and still serves its snapshots.

## Checks

Delta's jars for Spark are in neither its PyPI nor its conda-forge package, so no table was written with Spark here.
`benchmarks/delta_corpus.py` instead reads the 60 tables under `crates/test` of deltalake 1.8.0's source distribution
(Apache-2.0, by the delta-rs authors), and compares each usable value with deltalake's own scan.

| Outcome | Tables |
|---|---|
| Equal rows. The logs of 23 name Spark or Databricks, and 15 name no writer | 43 |
| Refused by name: deletion vectors 5, column mapping 3, shredded variants 1 | 9 |
| Refused: the distribution has only the log 7, an invalid protocol 1 | 8 |

Eight nights on 1.2 million policy-months, with updates, deletes, a compaction and a Z-order, committed with
`--expect-rows` alone: with a key, with only an identifier, and with neither. The largest drift was 0.0032 standard errors.

## Time of a scan

The log is loaded again only if an entry of its directory has changed. 10,000 files in 200 versions, on 3 cores of a shared
machine, in three alternating runs; a rescan is the median of 15.

| Scan | Milliseconds |
|---|---|
| Plain files, before (4a14fdb) | 55, 71, 63 |
| Plain files, after | 57, 55, 56 |
| An unchanged table | 70, 65, 52 |
| After a change of its log, nine scans | 183 to 344 |
