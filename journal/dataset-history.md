# Expiry, reverts and the deletion of a dataset

## Expiry

A vacuum only marks snapshots. Their block lists stay, because results' manifests and held deliveries are computed from them.
The mark is a sequence with its exceptions, so that the dataset's record, which each commit writes, does not grow with every night.

A job checks the mark after it is saved, and a vacuum lists the unfinished jobs under the store's write lock. Whichever is
first, the other sees it. A check at submission would also refuse the repetition of a finished job's idempotency key.

## Which retained files may be deleted

| Option | Result |
|---|---|
| Every file that no kept snapshot has | Deletes the files of deliveries that are not committed yet, and everything if `--dataset` names another dataset |
| Every directory `_retained/NAME` whose delivery has expired | A tag may keep any earlier snapshot, and a revert restores blocks from there |
| **A block that some snapshot had, and no kept one has** | Chosen. Files that were never committed are reported and stay |

A commit may reinstate an expired block between the question and the deletion. So `block vacuum` first renames the files
to a directory that workers skip, and asks again. The leader answers after the commit that holds the lock. A commit that
scans later finds no holder, and is refused. A test commits between the two questions.

## Erasure

A switch that ignores all tags would expire audits that never had the rows. `--erase GLOB` names the files instead, and
expires exactly the snapshots that have them.

## Reverts

A revert is the inverse of one snapshot's difference, whatever the latest snapshot is. Its digest is therefore the same
when it is repeated. It has no `previous`, because the producer's next night must still follow the reverted one.
If a later delivery has changed one of its files, restoring the old ones could count rows twice, so it is refused.

## Deleting a dataset

A stored result has no block list of its own. Its manifest is rendered from the dataset's log.

| Option | Result |
|---|---|
| Delete the log and the jobs | Loses results, which are promised to last until they are deleted |
| Expand each result before deleting the log | Hundreds of megabytes for each job of a large dataset |
| Restart the log under another key | Every cache that is keyed by a name and a sequence needs that key too |
| **Keep the log, and let a new dataset continue it** | Chosen. No sequence is used twice, and the first snapshot's id depends on the first sequence |

The cost is that a deletion frees almost no space in the store.
