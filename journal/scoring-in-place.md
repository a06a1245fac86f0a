# The commit protocol of scoring in place

## The problem

Every other pass returns sums, and a duplicate reply is simply discarded. A scoring pass leaves files. Hedges, split tasks, repeated tasks and a new leader
all score some rows twice, on different disks, and no rename is atomic across machines. Readers will use `OUTPUT_DIRECTORY/NAME/*.parquet` on
every worker, without asking the coordinator which files count.

## The protocol

The invariant: **if the job is complete, the directories `NAME` of all workers together have each selected row once. Otherwise they are removed.**

1. **Score.** An ordinary exchange. Each core writes files with random names into `.staging/JOB`, syncs them, and lists them in its reply. The
   exchange's own check, that no row is counted twice, decides which replies count, and so which files. Staged names do not end in `.parquet`.
2. **Prepare.** The leader sends each connected worker its files. The worker checks their sizes, moves them into one directory with a manifest, deletes the job's other files,
   and syncs. All that needs space happens here. If a worker with files is silent or has lost one, the job returns to step 1. Nothing is visible yet.
3. **Record.** The leader writes to the store which workers may have a directory `NAME` from now on. The write also reserves the name, and fails under a later leader.
4. **Publish.** Each of those workers renames its directory to `NAME`, and syncs. The leader waits for all of them, marks the record as published, and
   completes the job. A worker that reports lost files sends the job back to step 1.

A worker in the record is never replaced, because it may have published. Each later attempt, of this job or of one that overwrites it, waits for that worker, and tells it
to replace or remove its directory. So the record needs no list of files: a new leader replays or repeats step 1, and the other steps are idempotent.

| Fault | What happens |
|---|---|
| A hedge or a released range | The loser's files are in no accepted reply, so step 2 deletes them. A late one is deleted once the job has left the leader's list of active jobs |
| A worker ends before step 3 | Replicas score again. It deletes its staged files when it returns |
| A worker ends after step 3 | The job is delayed until it returns, even with an empty disk. After the timeout, the job is refused and the output is removed |
| The leader ends or is paused | The next one resumes. Each request has the store's revision, so a worker that has heard the new leader rejects the old one |
| A full disk | The task fails and deletes its files, and replicas take the rows |
| A cancellation after step 3 | The leader removes the directories, also those of workers that connect later, and then the record |
| The same request again | With its idempotency key, it gets the first job. Otherwise the name is taken, and it is refused before it scores |
| A restored store that lacks the record | Each worker refuses to replace another job's directory. A removal names the jobs whose directories it may delete |

## Replacing an output

Release 0.6.0 deleted the earlier directory in step 4. A job that ended between the first rename and its saved result then removed both outputs.

Step 4 now renames a complete output to `.replaced/NAME/JOB`, and the record keeps the earlier record. After a complete job, a fifth step deletes those directories. After
any other end, the removal renames them back, and the earlier record returns once every worker has done so. A second job waits while the first has published and
has no final status, because it could not know which of the two outputs to keep.

The other option was to make the job impossible to cancel or refuse after step 3, and always to go forward. That needs no second directory. But the comparison of rows and the result's
write come after step 4 and can still refuse the job, and a worker that never returns would delay it for ever. It was not built.

A worker may be drained between its task and step 4, when no directory shows its rows yet. So a job scores again, once, if a worker with files is draining.

## Options that lost

| Option | Why |
|---|---|
| Publish only a list of files, as Delta does | It is atomic, but every reader would need the list, and a glob would read lost attempts |
| A file name for each row range, so that repeats overwrite each other | Repeats are on other disks, and ranges are cut differently after a takeover |
| Score a silent worker's rows again after step 3 too | It may have published, and its rows would be there twice until it returns |
| Complete the job without such a worker, which publishes on its return | A reader would miss its rows after a confirmed success |
| Treat an equal request as done | Someone may have deleted the files. Treating it as an overwrite would change a committed output under its readers |
| Score again only the lost worker's rows | A file spans blocks that other files share, so each reply would have to list its ranges and its counts by file. Left out: such a loss now repeats the whole pass |

Without step 2, a worker that ended at any time after its task would block the job. With it, that takes an end within the few milliseconds of steps 3 and 4.

## The columns

A `number` column may be an integer in one file and a float in the next, and a batch of nulls has no type. DuckDB takes the first file's schema for a glob, and would round
the other files' floats. So a pass over the kept numeric columns first chooses one type for all files.

## Speed

`benchmarks/scoring.py`, with 19 columns and 60 coefficients, on three workers with one core each of a busy shared machine. Medians of three runs of the command, in seconds:

| | 20,000 rows | 20 million, one column | 20 million, all columns |
|---|---|---|---|
| The first version | 1.38 | 2.26 | 5.61 |
| Without importing the local scorer; text passed as dictionaries, without statistics; larger write batches | 0.19 | 1.29 | 3.33 |

The import was 1.1 to 1.2 s of each gain. The other changes shortened the pass over all columns from 4.3 to 2.4 s, and the pass for the numeric types takes 0.4 s.
For a million rows in one process, the Parquet writer took 0.45 s with plain text, 0.35 s with dictionaries, and 0.29 s with larger batches too. Delta encoding of
integers would save 18% of the bytes, but older readers lack it. A dictionary is reduced to its used labels, or a file would hold those of excluded rows.

## Finds of an independent tester (a model)

`--overwrite` replaced a user's copy of an output, because the copy had its manifest. The manifest now names its directory, and a directory with any other file is refused.
It also waited forever for a worker that had been replaced. A retirement is the user's statement that the worker is gone, so another job's record no longer counts it.
A job still waits for its own workers.

## Under faults

Two runs of `python -m tests.history run --scoring --small-limits`, of 150 s on etcd and 200 s on SQLite, had 1,601 jobs. Of those, 904 were complete, 265 cancelled, 347 refused for
a taken name and 85 for unreachable or unreadable rows. All 952 readings of an output were as promised, and no staged file remained. Only one attempt lost its files, after a leader had
ended in the middle of step 4. So random faults rarely hit steps 2 to 4, and the scripted tests hold a job there, with a FIFO in place of a manifest.
