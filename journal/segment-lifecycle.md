# The life of a segment in a worker

## Problem

Release 0.5.0 built a layout for each model after its first fit, in idle time, from a second decode. It kept layouts only
in memory or as temporary files, so a restart built them again. At 400 million rows on a core it built none.
[Packed segments](packed-segments.md) serve every formula. This entry decides which rows form one, when it is built, and what happens to it
after a restatement, a removal, a restart or a takeover.

Figures are worker core-seconds on one core of a shared AMD EPYC (Zen 5) virtual machine, at load averages of 20 to 40.
They repeat to about 20%. `benchmarks/dense_workers.py` defines the cases.

## Every row counts once

A task names row ranges. It takes from a segment each *source* that lies whole within them, and reads the rest from files
(`passes.contract.split_rows`). No step trusts a plan: the parent's catalog may be outdated, and a core then reads files. So an earlier snapshot,
a borrowed file, a released range and a hedge need no rule of their own. Once in each job, the core checks that every selected file is unchanged. Doing so, and choosing the segments, in every task took 100 ms of a fit of 4,000 files.

A first hook gave a request all segments and a callback for the other rows. The sample and the stored sums needed the division deep inside their
own loops, so it became a function of the row source.

## Which rows form a segment

Rows merge across the files of one cohort of policies. The worker finds those by their paths, without a period and a writer's
identifier, and calls them a *series*. In path order, a builder would hold a month of all 17 cohorts at once; in series order it holds one cohort.
The coordinator uses the same function to keep a series on one worker. A wrong guess costs only merging.

| Option | Result |
|---|---|
| One segment for each series | A new formula of 50 million policy-months took 0.23, and a night 0.48 to 0.53 |
| Several series in a segment: chosen for a worker's own rows | 0.17, and 0.56 to 0.61. Larger cells make the kernel faster, and a restated file makes a larger segment's sums stale |
| One segment for each set of holders | Not built. A worker does not know a file's other holders. Replicas pack each series alone, which has the same effect |
| A builder that stays open across tasks | Not built. A cancelled or released step would leave it with rows of no task. Instead, a step of a commit is one whole segment |

Several cores each pack a contiguous share of the series. If one series exceeds a share and its files have several row groups, each core takes the same
fraction of every file. Any core can open any segment, so a restart with other cores keeps them all.

Files with other columns or types go into other segments. Without that, a column that was added in month 21 ended a segment twice in each cohort.

## When it is built

| Rows | When | Why |
|---|---|---|
| A large delivery | In the commit, from its decode | The first fit fell from 1.5 to 0.26 at 50 million rows, and from 72 to 1.2 at 400 million |
| A night's new rows | After its first job, from the columns that the commit cached | The main job does not wait for the builder |
| A night's late claims | In the commit, or else before the refit's round | See [the cost of a night](night-cost.md) |
| A night for eight or more responses | In the commit | Its columns did not fit in the cache, so 50 models decoded them repeatedly. At 400 million rows two nights took 34 and 46 instead of 44 and 47, in one run each whose fits were not checked |
| A dataset with a key | After its first job | Its commit decodes only the key |
| Rows beyond the column cache, without a segment | Before the job's first pass | A fit would decode them three times |
| Replicas | In idle time, to disk only | See below |

A commit that packs puts nothing into the column cache, and no longer reserves memory for it. For policy-months that pays for the builder: 50 million
take 5.7 against 5.4 in 0.5.0, and 400 million with 25 perils 49 to 70 against 67 to 73.

For independent rows it does not. Packing is half of their commit, which takes 6.1 to 9.7 at 50 million rows, against 3.7 to 7.0 in 0.5.0, depending on the host's page faults. So a commit and its first fit together
reach 0.5 to 1.1 times the speed of 0.5.0, and the first fit alone 2.0 to 2.3 times. The targets were 0.9 and 3. A builder of 320 MiB instead of 1 GiB saved 1.4 in the commit, and made each fit 20% slower.
Leaving these rows to idle time was not built: it would meet the first target, and make the first fit as slow as in 0.5.0.

A failed build never fails a commit, and after a crash the commit is repeated without one.

A job's rows are recorded when it ends. Recording each task was wrong: concurrent jobs interleave, and an exchange over a delivery alone looked like a snapshot that had
lost most of its rows.

## Columns

A wide table packs the columns of the last 40 days' jobs. A narrow one is packed whole, which raises a risk that layouts did not have: one column that changes in every month
prevents all merging. The first build therefore matches 65,536 rows of two months by an identifier or another distinct column, and omits the columns that differ.
The two are at most three months apart. At first they were any two files of the first series, so on a tenth of 100 machines a renewal lay between them, and the first fit packed all rows again.

If a job needs such a column, the new segments have over 2.5 times the merged rows of the old ones. The column is then *costly*: both sets stay, other jobs keep the small one,
and the large one goes after two days. Packing only the columns of recent jobs was rejected, since each new predictor would cost a decode of everything.

## Late claims

A restated file reuses a segment's predictors if a 128-bit digest of its decoded non-sparse columns equals that of a source. The new segment has a hard link to the old
main file, and a new sparse table. Digests of Parquet column chunks would save no decode: the commit hashes whole rows, and the new table needs the predictors of each row with a claim,
which every page has. Decoded columns also match under another codec. If only a later batch differs, the file is read again and packed.

What remained was the commit itself. For 40 million restated rows with 25 perils, in one process:

| Change | Decode, hash and rewrite |
|---|---|
| First version | About 9, from the profile of a first commit that took 11.9 |
| Skip runs of 64 equal indices when hashing, renumbering and marking dictionary entries; no digest of sparse columns | 6.9 to 7.5 |
| Compare those runs as 64-bit words, since Numba did not vectorize the loop over bytes | 5.4 to 6.8 |
| One batch for each file, by counting a column of runs as 2 bytes for each row instead of 8 | 4.2 to 4.7 |

A night that restates the claims of 80% of 400 million rows takes 39 to 46, against 154 and 41 in idle time in 0.5.0. About 60% of it is the commit's decode and hashing.

## Compaction and removal

A pass visits every slot of a segment, whatever it selects. Rows are packed again, from segments and without a decode, when a pass would visit 1.5 times the slots that it needs.
That waits for a job with new blocks, or for four equal jobs, so that a job on an earlier snapshot changes nothing. A first version repeated one compaction after every job, because
it tested its success on those rows alone, while a pass over all rows still preferred the old segment.

The manual promises that a removed file's rows leave the disk within ten minutes. So a segment with such a file is rewritten five minutes after the removal, even on a busy worker. Keeping it
until the next compaction would save about 15 ns for each row of the segments concerned, once a night, and would break that promise.

## Restarts and damage

A kernel reads only private memory that a checksum has verified. A buffer's footer has the checksum of each array, and its record has the checksum of the footer. So
a part or a sparse chunk is read and verified alone, and a disk's error, a truncation or a changed byte is a miss, after which the task reads Parquet.

The first design mapped the files, although [columns on disk](columns-on-disk.md) had rejected that, because a file can change after its check. It needed ever more checks:

| Check | What still gave wrong sums, or ended the process |
|---|---|
| A checksum at the start, and the file's size and time around each task | A page that was reclaimed, and damaged on the disk |
| Another checksum after a major page fault | A reclaimed page that another program had read again. A join also gave damaged rows a new checksum. An independent tester (a model) found both |
| A look-up in `/proc/self/pagemap`, at 9 ms for each GB, at most once a second | The same within one task or that second. A truncation during a pass raised `SIGBUS` |

Locking the pages would need privileges, and would not survive a truncation. All three checks are now deleted. At 400 million policy-months, in one pair of runs:

| Core-seconds | Mapped | Private |
|---|---|---|
| The first commit, which reads each new segment back | 52.1 | 52.8 |
| A new formula | 0.73 and 0.88 | 0.81 and 0.89 |
| The first fit after a restart, with the rest of the loading | 1.2 | 2.1 |
| Peak memory, GiB | 2.83 | 2.83 |

A segment beyond the cache is read one part at a time by each task that needs its slots. Its sample and statistics stay in memory, so the other tasks read nothing.
A paused task cannot drop private pages, so only one task of a core may hold a large part, and that task does not pause.

## Takeovers

Three one-core workers had 48 million policy-months with two replicas. Packing the replicas took 5.2 in idle time, and doubled the disk cache. A fit took 0.36 to 0.40, and the first three
after a worker was killed 0.54 to 0.60, without a decode. A task ignores a segment of which it selects fewer rows than a third of its slots: with an eighth, a takeover of 125,000 independent rows
scanned a replica's million in every pass. Borrowed rows without a segment are packed beside the jobs after four jobs have decoded them.

## Memory

[Segments beyond the cache](segment-memory.md) has since replaced the admission, the reservation and the collection that follow.

Resident segments count against the column cache, and are admitted part by part. A dataset's own segments never displace each other, and always displace borrowed ones. At first a takeover
counted as a use, so on [100 machines](where-time-goes.md) replicas displaced own rows in memory, and could not be evicted from the disk for an hour.
A refit from stored sums may open no segment, so the idle work also renews the times of the own ones on disk.

A builder's limit is 384 MiB and half of the cache's free space, up to 1 GiB. With a fixed 1 GiB, the second night at 400 million rows peaked at 3.9 GiB.
The limit covers its table and its staged rows, and the measured peak is up to twice that. At first a builder got all free space, reserved none of it, and inherited the buffers of
its predecessor. On 100 machines, borrowed columns filled the same space, and 12 workers were killed for lack of memory. A builder now reserves its peak in the cache, which evicts columns.
That lowered the peak of packing 400 million rows again beside their old segments from 3.37 to 2.89 GiB. With a cache that was kept full of columns, the first commit peaked at 2.82.
A finished builder kept 350 MB in reference cycles, which a worker seldom collects, so a build now ends with a collection.
The peak at 400 million rows is now 2.83 to 2.89 GiB, in the first commit.
