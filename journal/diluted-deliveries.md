# Judging a delivery that a compaction has diluted

## Problem

A delivery can be committed without a run, and then merged into far more rows. The limits of the next run saw only the merged files.
[The first fix](bugs/nights/compaction-before-a-run.md) gave such a delivery a job of its own, on its own snapshot. Whatever kept that job from
a verdict counted as a pass: a backlog, which has no such snapshot, deleted files, the delay timeout, and a cancellation.

## Options

| Option | Result |
|---|---|
| Keep the second job, and return its refusal as the model's result | It mends the timeout and the cancellation. A delivery of a backlog still has no snapshot to fit |
| Publish the missed delivery first, as a night of its own | It has one path, but publishes what nobody asked for, breaks `--atomic`, and cannot help a backlog either |
| Hold every diluted delivery | A producer that rewrites its month to date would need a person after each outage of three nights |
| Only scale up the deviation of the merged files | It needs no retained file. It cannot see `mean_bounds`, and 1,500 rows in a compaction of 60,000 are lost in its noise |
| Read the replaced files in the run's own job | Chosen, with the previous option for files that are gone |

Only the last was built. The others were rejected on paper.

## The design

The limits are sums over blocks, and a worker serves a retained file by its id. So the job's program asks for the sums of the replaced blocks as it does for
any others, in an *optional* exchange. `ReplacedBlocks` runs that exchange as a short job of the core, on the snapshot plus those blocks. The manifest does not list it.
Its delay is the job's delay, so a timeout is the model's transient result, and a cancellation ends the only job. The verdict has one result, with one more set of figures.

A backlog's earlier deliveries never had a snapshot. Their records now keep the ids that they removed and the row counts of the blocks that they added,
from which `delivery_steps.py` derives each one's change. That also tells which delivery of a backlog has removed a file.

## Which deliveries are diluted

The leader has only the row counts of each step, and a restatement beside other changes can have the same counts as a merge. A retained file can be judged exactly, but an estimate
holds a small correct file for its noise. So weak evidence suffices to read the files, and an estimate needs more. Blocks that a revert has restored are not that revert's own.

| The steps that replaced its files | Retained files | Files that are gone |
|---|---|---|
| Left over twice the rows of the whole delivery, unless the last row applies | Judged | Estimated |
| Added a file of over twice the replaced rows, and either removed other files or added no small ones that could be the restatement | Judged | Estimated |
| Added such a file beside a possible restatement, and removed nothing else | Judged | Count as restated |
| Rewrote them with more other rows into files of about their size | Judged | Count as restated |

Each row has a second history with the same counts. In the first two, a correct small file that was overwritten beside a large new one needs an acceptance: if the missed delivery had nothing else,
or if the next one also removed other rows. In the last two, a merge whose inputs were deleted is judged only by the limits of the merged files. In all four, a retained faulty file
holds its delivery even if its successor was a correction. Paths would separate some of these histories, but steps and a backlog's records do not have them.

## Files that are gone

If the files are deleted or invalid, the delivery gets the whole deviation of the files that may have its rows. With a share s of their rows, its ratio is
usual + (merged ratio − usual) / s, and the range of the noise is scaled likewise. The geometric means of the columns are scaled in the same way, and
its own rate change is that of the merged files. The usual ratio is the nearest one of any recent night, as for a part, so late claims are no deviation.

| The merged files | Verdict |
|---|---|
| Imply that it breaks a limit | Held |
| Show that it has claims, and imply no broken limit | Published |
| Do not show that it has any claim, because s√(expected claims) is below about 3.5 | Held, unless it is too small to break the limit even without claims |
| Any, and the model has `mean_bounds` | Held: no other file has its mean |

The last two rows are the price: a correct delivery needs one acceptance if its files were deleted against the manual's advice.

## What remains

A producer can overwrite a file of a backlog before any commit has seen it. No component then knows that file's row count. These histories leave the same delivery files,
except for one hash, and the same rows on the disks:

- Monday had 1,500 rows without claims, and Tuesday's rewrite added 12,000 correct ones.
- Monday had 13,000 rows whose claims were 11% low, which is within the limit, and Tuesday's rewrite added 500.

Such deliveries count as equal shares of the merged file, which is exact for a month to date. That finds a faulty day among three or more, but not the first history.
`DeliveryWriter` and `rsync --backup` retain the file, which avoids the case. `test_diluted_deliveries.py` has the expected failure.

The same guess applies if the file's only holder is silent at the commit and at the run. Waiting for it would stop each backlog of an overwriting producer during any outage, although replicas have all rows.

In shared storage, the commit of a backlog [loads its retained files](bugs/nights/shared-backlog-skips-retained-file.md), so the guess applies only to deleted ones.

## Cost

A diluted delivery no longer takes a refit. By the code, it takes two exchanges over its replaced files, three with `mean_bounds`, and the run one pass over all rows for the [own rate changes](delivery-rates.md).
Each superseded delivery's record has 8 more bytes for each added block, and 16 for each removed one. While a member is absent and no other worker has a replaced file, the model waits, and
is refused at the delay timeout, even if every row of its snapshot is reachable. Nothing changes for a night with one delivery. None of this was timed at full size.
