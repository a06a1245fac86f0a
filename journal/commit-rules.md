# The rules of a commit

Superseded in 0.6.0 by [explicit commits](explicit-commits.md).

Four rules replaced the table of rewrites and the search for compactions by row count, which missed
about twenty ordinary deliveries. [Repeated rows](repeated-rows.md) has the comparison of rows. The
sections after the next one describe the earlier rules, and why they were tried.

## Decisions within the four rules

| Case | Options | Choice |
|---|---|---|
| A key is repeated after its files were corrected | A replay fits the old rows in silence; a new commit may take half of the next night | Refuse as `reused_key`, unless the request is a retransmission or a later snapshot exists |
| A silent member | Always refusing blocks every night after a lost machine | A stated result lifts it |
| Temporary files | A row count cannot show that a restatement has finished | Only a list with every hash lifts it |
| An older version that was never committed | A restore renews the status change time, and keeps the modification time | Compare modification times. An equal row count is no statement |
| A tombstoned file is delivered again | Refusing every tombstone blocks a machine that returns. Storing the known copies is unbounded | Store each worker's latest status change time at each commit; only later files count. They refuse fits too, or a refused commit would be followed by a fit without them |
| A worker has reported a file and is down | A second list of workers | It becomes a member, even in a dry run |
| A rewrite that changes every row and misses a copy | No hash matches | Keep one test of the earlier table: copies are lost in a directory that grows |
| Distinct records that look like copies | Letting `--expect-rows` lift the rule fails, since producers count by reading their output back | A separate `--allow-repeats` |

## Cases that the table of rules leaves open

| Case | Options | Choice |
|---|---|---|
| A path has new bytes, and its old block exists under another name | As a replacement, a rotated file (`current` to `2024`) is lost. As an addition, a restored copy is counted twice | Refuse as `superseded_copies`. Blocks remember their former paths, since the rename may have been committed earlier |
| `--remove` matches a file that still exists | Removing it makes `--remove '*'` empty the dataset, and makes a retry destructive | Keep and report it. Refuse if only some holders have deleted it |
| Empty files with equal bytes | One identity hides an old disk that has an empty version of a path | An empty block's identity includes its path |
| `--files` with worker-local paths | `part-0` on any worker would prove that every worker's is present | Only `worker:path` entries prove completeness |

## A rewrite that misses an old disk

A job rewrites a partition under new names and deletes the old files on every holder but one. The old
blocks were still held and the new ones were added, so a plain commit counted the rows twice. The only
evidence is that some last holders have lost a block, which a replaced disk and a move also cause.

| Option | Result |
|---|---|
| Refuse whenever a holder has lost a block and files are added | Blocks the next append after every replaced disk and every move |
| Refuse only if the added and the lost rows are about equal | Any threshold misses a rewrite that adds or drops more rows. Not built |
| Tell a restored copy from an old one by its status change time | Compares the clocks of two machines, and an old disk restored from a backup is new too. Not built |
| Refuse unless the loss has another explanation or the partition values differ | Chosen; docs/datasets.md has the table |

An emptied disk that receives new files in the same directory is refused once: the inventories equal
those of a rewrite of all its files. A commit between the deletion and the delivery used to forget the
last holders, so an under-replicated block keeps them until a commit states its result.
`--expect-rows` alone does not drop such a block, since an append can equal its rows by chance; it
names the block, and `--remove` drops it.

Still missed, unless the next rule applies: a commit runs between deletion and delivery while the
loss looks like a move or an empty disk, or the old disk belongs to a member that was not a last holder.

## A compaction that has not deleted its input

It looks like an append, and this file used to say that only `--expect-rows` could detect it.

| Option | Result |
|---|---|
| Equal row counts alone | Refuses every second delivery of a fixed size |
| Row counts and merged footer statistics | Free, but columns of counts, codes and capped exposures have the same extremes in every file, and writers truncate or omit statistics |
| A hash of the values during each scan | Decodes every column of every delivery, used or not |
| Equal row counts select candidates, and a job on the workers hashes only those | Chosen |

A row's hash mixes its columns by name, and a set's fingerprint is the sum modulo 2^64. Order, file
boundaries, codec and integer width do not matter; equal columns in another pairing differ. The job
uses the machinery of fits, so it survives the loss of a replica, and a failure refuses the commit.

The first version took any set of smallest files with the right total. `synth --night` then matched
the files of the night before: commits of 0.83 million rows took 0.20 s instead of 0.02 s, and left
unused columns in the cache. A subset must now outnumber the new files.

| Measurement, on 6 shared cores | Seconds, three runs |
|---|---|
| Commits of nights 1 to 3 over 10 million rows and 4 workers, without candidates | 0.019, 0.018, 0.018 |
| Refusal of a compaction: 25 million rows of 19 columns hashed | 1.17, 0.89, 0.60 |
| Search for candidates among 40,800 blocks, grouping all of them | 0.17, 0.17, 0.16 |
| The same, grouping only directories with new files | 0.052, 0.053, 0.050 |

An arbitrary subset of inputs is a subset-sum problem, and a partly written output needs a test of
containment, which ordinary rows with few distinct values pass too. Neither is detected.

## A scan that never returns

Heartbeats continue during a hung system call, so commits and `dataset show` waited forever. A limit on
a scan's duration would refuse the first hashing of a large delivery. The worker instead counts each
path and each 512 KiB read, and after 30 checks without a step, one second apart, replies that it is
stalled. An empty inventory with a file problem was the simpler reply, but it looks like an emptied disk:
it refuses fits as `uncommitted_changes` and erases the last holders. A stalled worker is silent
instead. The blocked thread is awaited again by later requests, so they start no further thread.

## What random histories found

The test draws 15 commits over two workers, five paths and twelve contents. It requires that a retry
changes nothing and that the fast path below agrees with the plain one. All 54 example tests passed
while these defects existed:

- A listed path was satisfied by its committed block under another name, even when the path held a
  tombstone, or when the other name was listed too. The second case accepted a rotation whose new
  file had not arrived.
- A block held under an unlisted name lost its listed one, so the retry was refused.
- A block first committed from pieces could hide a later conflict at its path.
- The order of obstacles and the named workers depended on the order of a set.

8,000 histories pass now; the suite runs 500.

## Time of a next-night commit

40,000 files on two of 800 workers each, 2% changed. Median CPU seconds on a shared machine whose
timings vary by about a third.

| Version | Seconds |
|---|---|
| Every rule visits every block (commit fcf4fef) | 0.44 |
| Rules visit only blocks that differ from the last commit, or share a path with one that does | 0.31 |
| The same, with a copy of the table edited in place of three filtered ones | 0.24 to 0.33 |

The last step is within the noise. Of 0.33 s, merging 80,000 entries takes 0.13 and comparing them
with the snapshot 0.09. Turning off the garbage collector gave 0.30, so it stays on. Going well below
this needs workers to report differences instead of inventories. The first commit takes 1.3 to 1.5 s.

## An empty disk must stay a last holder

The history checker doubled a block (5,800,121 to 6,300,132 rows) in four steps: a holder's disk was
emptied; a commit without options dropped it from the last holders, since an empty disk explains the
loss; a rewrite reached that worker and missed the other holder; and the next commit saw an append.
A member that lost an under-replicated file now stays a last holder until a commit states its result.
Refusing every append while a file of that directory lacks a replica would also cover a rewrite after
such a commit, but one lost machine would then block every night's ordinary commit.
