# The rules of a commit

## Cases that the table of rules leaves open

| Case | Options | Choice |
|---|---|---|
| A path has new bytes, and its old block exists under another name | As a replacement, a rotated file (`current` to `2024`) is lost. As an addition, a restored copy is counted twice | Refuse as `superseded_copies`. Blocks remember their former paths, since the rename may have been committed earlier |
| `--remove` matches a file that still exists | Removing it makes `--remove '*'` empty the dataset, and makes a retry destructive | Keep and report it. Refuse if only some holders have deleted it |
| Empty files with equal bytes | One identity hides an old disk that has an empty version of a path | An empty block's identity includes its path |
| `--files` with worker-local paths | `part-0` on any worker would prove that every worker's is present | Only `worker:path` entries prove completeness |

A compaction that has written its output and not yet deleted its input looks like an append. Only
`--expect-rows` or `--files` can detect it.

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
