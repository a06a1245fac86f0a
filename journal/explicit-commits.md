# Commits of explicit deliveries

Until 0.5.0 a commit inferred the producer's change from holders, file times, names and row counts. That caused 17 known
issues in two families (which files belong, and their order), and four rounds of patches added more than they removed:
different histories leave the same disks. Now a snapshot is a pure function of its parent and a delivery
(`datasets/delivery_changes.py`), and a scan or a list only proposes a delivery. 39 refusal codes became 17.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Where holders are kept | A separate placement table, or fields of each block's entry | The entry. The snapshot's table then shares its memory with the index of the held files. A second table was not built; by the size of an entry it would take about 160 MB for 1.5 million blocks. The fields are outside the snapshot's digest, and no delivery reads them. Former locations and modification times are gone, which ended the leader's second table after a move |
| How a scan finds its changes | Compare the held files with the snapshot at each commit, or update a classification | Update it (`disk_changes.py`). A comparison takes time for every block of a silent worker, each night |
| A name that is repeated after the files have changed | Always return its snapshot, or refuse | `--name` returns it. I first did the same for `--idempotency-key`, and an old script then refitted deleted rows, 17 standard errors off. So a key keeps the refusal of 0.5.0 |
| A glob or a full list after a scan or a revert | Refuse after any commit outside the chain, or ignore such commits | Refuse only if it would undo one. Refusing always would make each revert block the next night |
| One file in two parts of a delivery | Count it once, as replicas would need, or refuse | Refuse. Two machines can write equal small files, and counting them once drops rows |
| An unreadable file beside a row count | Refuse, as for temporary files | Accept, as 0.5.0 did. If it hides new rows the count falls short, and if it hides a committed block that block is absent |
| An incremental list beside a removed file | Ignore it, or ask for a count | Ask. A skipped night may have delivered it again |
| Restoring a worker-local file | At its holder's path, or under its id | Under its id, in a separate list, so that a script for 0.5.0 copies nothing instead of overwriting a file |
| The keys of formats 1 to 4 | Rewrite them at the upgrade, or convert them at each load | Convert at each load (`store/migration.py`). It needs no write, so a full store upgrades too |

## What a scan still assumes

No component can tell these pairs apart. A delivery file states which one holds.

| The disks | One history | The other |
|---|---|---|
| A file that no snapshot has had | A backfill | An old disk, or a stray copy |
| No change, and an unchanged row count | A night without changes | A correction that has not begun |

## Ambiguities that first committed, and are now refused

| The disks | The two intents | Options | Choice |
|---|---|---|---|
| With worker-local paths, a new file has the path of another worker's | Its own rows, or the correction of a replica that no commit has seen | Let workers remember replaced ids, as 0.5.0 did, which misses a replica that no scan saw; or ask for a count | Ask. Workers whose file counters differ now need `--expect-rows` |
| `--remove` while a kept block has a piece's path | The glob covers its original, or not | Refuse the pieces when they arrive, which leaves the blocks of earlier stores; or refuse the removal | Refuse the removal, which a delivery states by id |
| Only the pieces of a Databricks part remain, and a marker lists it as removed | | Report the marker's deleted parts, or assume | Report them: the marker is the writer's statement |
| A stated Delta version changes no file, and a copy is silent | The producer's `VACUUM`, or a replica's own | Refuse only if it has the committed files, which passed a replica that was one append further; or always | Always, unless `--table` names the copy |
| A delivery removes by id a block that a revert has removed | It replaces the restored blocks, or not | Remove those too, which repeats a wrong removal silently; undo the revert, which needs the bad files; or ask for their ids | Ask, but only if a restored block would stay |

## Time and memory

CPU time of `commit_dataset` alone, with synthetic inventories of 1.5 million files on 800 workers with two replicas, and
nights of 800 files. Each figure is the median of three runs, with their range, on a machine that other work kept busy.

| Case | 0.5.0 | Now |
|---|---|---|
| First commit | 52 s (51 to 53); 815 MB | 65 s (61 to 70); 1,000 MB |
| Append by a scan | 138 ms (107 to 147) | 168 ms (123 to 173) |
| Incremental list | 150 ms (135 to 155) | 152 ms (125 to 199) |
| Window, with `--remove` | 314 ms (247 to 318) | 352 ms (285 to 357) |
| Append with a silent worker | 248 ms (205 to 255) | 186 ms (180 to 197) |
| Delivery | | 180 ms (120 to 204) |
| Full list of 1.5 million | | 13 s (10 to 15) |
| Longest stall of the event loop | 280 ms | 191 ms |

So an append by a scan is about 30 ms slower, and a first commit a quarter slower. Both now build the next table entry by entry
from a delivery, where 0.5.0 took over the table of the held files. Skipping `apply_delivery` for a scan would regain that, at the
price of a second way to make a snapshot.

The first version took 1,321 MB for the first commit and 21 s for the full list. Encoding a scan's additions in batches, keeping
small key sets as dictionaries, and searching a resolver's glob in the workers' sorted files gave the figures above; I did not
measure them one by one. A delivery's own glob still searches the text of every entry.

These figures precede [the repair of that slowdown](commit-time.md).

## Size

`datasets/` had 6,819 lines. Deleting the inference, and adding the resolvers for scans, lists and tables, left 4,734. Moving what
is no rule of a commit left 3,900: the hash index (460 lines), `dataset missing` (148), the check of a submission (114) and two
containers (115) are now in other packages. That second step removed no code.

## Tests

About 3,300 lines of tests became 91 text scenarios in `tests/datasets/scenarios`. Each runs with one leader and with a new one for
every step, and each `ambiguous_changes` must yield a proposal that commits. `test_histories.py` passed once with 1,500 seeds, each
as overlapping deliveries and as serial scans.
