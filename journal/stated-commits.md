# One check for every source of a commit

Testers of 0.6.0 committed other rows than a producer had stated in many ways. Most had one cause: a check that a delivery file passed was
skipped for a list, an HTTP body or a backlog's earlier deliveries. Each bug has its entry in [bugs/commits](bugs/commits).

Every request is now normalized on the coordinator, and the options of a list or a scan are described as a delivery. The checks of globs,
order and reverts read that description, and those of row counts and repeats run for each delivery of a backlog.

## A glob without a match

| Option | Result |
|---|---|
| Refuse always | The manual's own producer removes a month that may not exist yet |
| Refuse unless `missing_ok` | A scan with `--remove` and the right `--expect-rows` would be refused, although its result is verified |
| Refuse unless `missing_ok` or a row count (chosen) | A misspelled glob keeps rows, which the count reveals |

## After a revert

A producer that does not know of a revert still has the bad files, and lacks the restored ones. If its next delivery removes the bad files,
two intents leave the same statement. The bad delivery may have replaced `export-1` by `export-2`, so the restored files must leave. Or it may
have dropped January by mistake, and added March, so they must stay.

| Option | Result |
|---|---|
| Apply the delivery to the producer's view | It drops January again, which undoes the revert silently |
| Remove the restored files of each directory whose bad files leave | It passes the tester's case, but drops January if both months share a directory |
| Pair each restored file with a bad one by path or directory, ask only about those, and save the answer for the revert | It was built first. A tester got six wrong answers from it, with two reverts, two producers and corrections over two nights |
| Ask whenever a delivery affects a revert and a restored file stays (chosen) | It also asks on a correct night that restates one of two reverted months |

A delivery affects a revert if it removes or overwrites a bad file, adds a file to a restored one's directory, or has selected its ids by a glob that matches a restored one.
`--remove GLOB` replaces restored files, and `--parent` or a matching row count keeps them. That answer is saved for the affected blocks, because the same glob may come every night.

One case needs no person, because the plain correction by id must commit. If a delivery without parts removes every bad file of a revert, its
`replaced_globs` and its overwritten paths also remove the restored files.

## Equal rows in a first commit

One tester's script has a first export of 100,000 rows with 0.4% equal by chance, and requires that it and the next night commit with no statement.
Another has a first export that was mostly written twice, and requires that later repeats are found. Both can pass only if the share of repeats decides,
and that fails for these two histories, whose row hashes have the same distribution:

- 100,000 distinct records, of which 200 pairs happen to be equal.
- 99,800 distinct records, of which a retried task has written 200 twice.

Accepting the first one commits 200 rows twice in the second. That is three times the 0.2 √N repeats that the check exists to find. A test of whether
the columns' own distributions explain the collisions could separate some such cases, but needs another pass, and is still a guess for dependent columns. It
was not built. So a dataset that requires deliveries asks, once, on the night when somebody sets it up. The first script therefore stops at its first
commit with `repeated_rows`. With the statement that the refusal names, which is its control, both nights commit.

## What remains

A night without hashes cannot be ordered against a commit by hand that has no name like a night's. These histories leave the same disks, store and request:

- An operator commits night 2's files by hand, and night 2 is then run, as after any refusal.
- An operator commits night 3's files, of the same size, by hand, and a delayed night 2 follows.

`--name` or hashes tell them apart. Without those or a new row count, a night that changes no file is [refused until it states its parent](bugs/nights/night-takes-unnamed-commit.md).
With a new row count, the two histories remain, and three rules were tried or considered:

| Rule | Outcome |
|---|---|
| Refuse it too | It stopped each night of a growing table that another scheduler commits |
| Refuse it if two commits since the last night have that count | It caught a restatement after night 2's own commit. It also refused a commit that was followed by its compaction, in `test_delta_nights_follow_a_compaction_and_omit_a_later_export`, which leaves the same two snapshots |
| Compare the time of the commit with the night's name | A night that is run late, after its own commit by hand, has the same times |

No such rule closes the case: without any commit by hand, a delayed night scans the same restated files, and they meet its count. A count cannot identify rows, so the manual recommends delivery files.

A night that changes files of its own is committed on top of that commit, like any night after a correction by hand.

## Cost

CPU milliseconds of `commit_dataset` in one process, on SQLite and without the comparison of rows, for a night that replaces 2,000 files by a glob.
Each figure is the median of six nights. The releases took turns three times, on four cores of a machine that was also running tests.

| Files in the snapshot | 0.6.0 | This release |
|---|---|---|
| 40,000 | 81, 75, 80 | 82, 86, 78 |
| 400,000 | 90, 79, 87 | 101, 90, 85 |
| 40,000, after a revert of 2,000 files | 86, 68, 85 | 78, 88, 88 |
| 400,000, after that revert | 84, 83, 87 | 121, 104, 92 |

These figures precede the rule that asks about every restored file, which was not timed.

The first version compared every block of each earlier revert with the latest snapshot, and took 129 to 163 ms after the revert. It would have
done so every night for good. A revert is now examined only if the delivery names one of its ids, paths or directories.
