# Changes that a scan cannot see

A scan has only the workers' paths and bytes, the store and the request. In each row below, both histories leave all three the same, so a rule that
refuses the fault refuses the correct history too. A delivery file states the intent, and `--require-deliveries` refuses every scan.
`tests/datasets/test_unobservable_changes.py` has a strict xfail test of each fault, and `tests/end_to_end/commits/test_row_identity.py` that of the copied partition.

## Commits

| The disks | A correct history | The fault | What tells them apart |
|---|---|---|---|
| A file that no commit has seen is in a committed partition | A backfill | An old disk has returned with a failed export, whose rows the others do not repeat | `--expect-rows` |
| A new partition has the bytes of a committed one | Two months or regions have equal records | The directory was copied under another value | `--expect-rows`, or a key without the partition column |
| No file has changed | A night without changes | A correction of the same size has reached no answering worker | A delivery, or `--remove` |
| Two new files have the stated rows | They are the delivery | Each is half of another delivery | A delivery, or a list |

The copied partition looked the most promising, because equal bytes can be observed. But the manual tells users to give equal months a partition, and a tester's script,
`valid_equal_months_commit`, requires a file's bytes to commit again under `month=2`. It differs from the fault only in the directory's name. Release 0.5.0 guessed from
names and sizes, and [refused `fire_theft` beside `fire`](bugs/repeated-rows/similar-label-with-other-keys.md). A link to the same inode and a backup suffix are still refused.
A file's time shows no copy, since `cp` gives it a new one.

## The check for a forgotten commit

A fit without `--snapshot` always has exactly the rows of the latest snapshot, and its manifest names the silent workers. The fault is that no refusal reminds its user of a commit.

| The evidence at the submission | A correct history | The fault |
|---|---|---|
| A worker is silent | It has no new file | It has one |
| A removed file is on a disk again | A disk or an `rsync` has brought back an old copy | The producer has delivered it again |

| Option | Why it was not built |
|---|---|
| Refuse while a member is silent | One dead machine would stop all fits, although each row has another holder |
| Use the silent worker's last scan | It covers only a file that a scan of this leader has seen. If that file was deleted since, or its disk replaced, fits are refused for a file that does not exist, and the commit that the refusal asks for is refused too |
| Check a worker that returns during the job | Only times tell whether its file preceded the submission. 0.5.0 did that, and [erred on both sides](submission-check.md#before-the-acceptance) |
| Refuse a removed file that had left its holders | Each old disk would stop all fits, as it did in 0.5.0 |

The next plain commit is refused in both cases, so the file is not lost. The tests that 0.6.0 changed to the documented behaviour stay, because they show that the job keeps its snapshot.
The two xfail tests restore the demand for a refusal.
