# The history checker

**Problem.** Thousands of answers under faults must be compared with a pooled fit, by code written
from the manual alone. Fits must be long enough for faults to hit them, and the check must be cheap.

**Rows from a grid.** Every row is one of 8,640 points, so a block is a vector of counts, and a pooled
fit of 5 million rows is a dense fit with frequency weights. Each block version has its own claim
frequencies and keeps its row count. I guessed that one wrong block moves an estimate by more than
0.5 standard errors; one case gave 0.496, and I lowered the threshold to 0.1. The review below
reversed that.

**Which rows a snapshot has** does not come from the product. One client changes one file at a time
and commits a list of hashes that it computed; every snapshot that anyone sees must be one of those.
Another client commits without options at random moments.

**Mistakes in the checker.**

- It counted every truncated file as uncommitted, and reported 15 and 3 violations in two runs where
  a fit had used the other replica. That is the documented behaviour. The replacement checks both
  directions: a damaged file refuses a fit if and only if its path is not in the snapshot. A new
  fault writes such a file.
- One episode drew the loss of an etcd disk twice and crashed the run. Episodes now draw without
  replacement.
- With a delivery every 2 to 8 s, most jobs that waited through an outage had lost their block by its
  end: 1 of 270 fits on SQLite was seen to cross a restart. With pauses of up to 24 s and a client
  that polls the epoch, 55 of 649 were.

**Limit.** Few contributions are discarded in these runs (48 in 4,311 fits, none a duplicate), so the
ledger's guards are exercised mainly by `tests/simulation`.

## Independent review of the changed tests

The reviewer wrote neither the product nor these tests, and read of the source only the ledger, which
the simulation imports.

| Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|
| A truncated copy at a committed path is not an uncommitted file | Yes. The design gives a corrupt file `unreadable_block` after the delay, and needs one holder per row; `docs/files.md` said so before the test existed | Yes: a refusal that it allowed is now a violation. But no edited history showed that direction | Accepted. Four more edits, and `unreadable_block` now needs a damaged copy |
| Sensitivity threshold from 0.5 to 0.1 | No, the data was weak. 0.496 was only the first failing case; the smallest was 0.374 | No | 0.5 restored. Alternating the intercept by block gave 0.404; alternating the slope of `power` gives 1.106 |
| Episodes draw without replacement | Yes. Two lost etcd disks are outside the assumptions, and one disk drawn twice crashed the harness | Yes: every combination of the deck remains | Accepted |
| Pauses between deliveries of up to 24 s | It had too few fits across restarts | No. The mean pause went from 5 to 9.5 s, and a short run could end after one delivery | Bursts of eight deliveries 1 to 3 s apart, then 24 s: a mean of 4.75 s |
| Tiling mutation `ignore_last_range` | It used removed fields, and closed at half of the rows, not at the row total as its name said | Stricter: it omits one range. But it calls `get_uncovered_rows`, which disables the new constant-time path | Accepted. Two more mutations: one missing row, and ignored parts |

A mutation that closes on the row total cannot be caught alone: with the overlap guard in place, it
equals the tiling. The "store fencing" mutation changes the simulation's own store, so it shows only
that the check works; the real fence is tested in `store/` and `coordinator/leadership/test_durability.py`.

## Promises that had no check

| Gap | Added |
|---|---|
| Null deviance; excluded rows; each block's workers; the first round's estimate | Checks of every fit in a history |
| Rows of the exchanges before the rounds; the pilot's quorum; the order of addition | Checks in the history and the simulation. They found that a `refinement` closes on a quorum, which the manual denied; the manual was corrected |
| freMTPL2freq was fitted only as Poisson, without inference figures | Six families against statsmodels. All rows passed once; the suite takes every fourth |
| The short run drew three faults, none of them on the leader | Every run starts with a paused and a killed leader |
| An old or empty store under load | Two faults and `check_old_store` |
| Rewrites under new names and compactions | Two kinds of delivery. Before the compaction rule was served, the checker reported the doubled snapshot |

## What the new deliveries found

Both cases doubled rows in a commit without options. Both are within `docs/datasets.md`, and are now
among the assumptions in `docs/guarantees.md`. I narrowed each delivery to the documented rule. That was the
wrong response, and [the last sections](#the-restored-workload) reverse it.

- One file, encoded again under a new name. A subset of the files must outnumber the new ones. The
  delivery now merges the two smallest files.
- A holder's disk was emptied, and an unchanged commit recorded the file with one holder. A rewrite
  then missed that holder, so no member had lost the file (etcd, seed 26). The delivery now waits
  until a commit has recorded both holders. Since e7d5115 a commit without options keeps the lost
  holder; one with `--expect-rows` or `--files`, as in that history, still resets it.

A second reader approved both narrowings and the quorum of a refinement. The first runs, before this
review, had 2,070 fits without a violation (seeds 6 to 10); `docs/guarantees.md` has the later ones.

**Remaining limits.** The checker trusts the manifest's `silent_workers` when it looks for a forgotten
commit. In 365 fits no fault-free worker was listed, but a check would depend on timing. It tests a
refusal for unreachable rows against the disks only if no coordinator was killed meanwhile: 75 of 215.
Killed processes keep the page cache, so power loss needs separate machines.

## On separate machines

The first run on 12 machines checked 1,186 fits and failed `check_termination`: a client waited forever
on a half-open connection (`client-failover.md`). After the fix, the same fault schedule and client
seed passed. In the second schedule, replacing two machines took longer than planned, so its last
three partitions and its second power loss came after the clients' 300 seconds, while they recovered.

## A refusal seven milliseconds early

Of four local runs at 8d45501, seed 34 failed `check_true_causes`: a job with a delay timeout of 3 s
was refused after 2.993 s. The tick in which a delay began counted in full, although most of it
preceded the job. That tick no longer counts, and at 8c5c7f4 the same four seeds passed, as did a
third run on separate machines.

## No pause after the scheduled seconds

When the leader's faults were added to every run, a run that was short of its minimum of fits also
began to pause 3 s between episodes. That eased the test on slow machines, so it was removed. The
history tests pass without it on two cores.

## The restored workload

**Problem.** The two narrowings above hid real defects, and no check failed if a correct delivery was
refused: the producer just tried again. The new workload was written from the design of the four commit
rules, before their code.

- Both deliveries are back: one file encoded again under a new name, and a rewrite that misses the only
  holder that a stated commit recorded.
- New deliveries: two files beside a writer's temporary file; and, if rows have an identifier, rows moved
  between two files, and a rewrite that deletes no copy. `--identity` selects no identifier, an identifier
  or a key, because the rules treat them differently.
- A second committer sends the current delivery's commit too early, and earlier ones again: with their key,
  with a new key and the old parent, or with only their list of hashes.
- `check_snapshot_sequence` requires one snapshot for each delivery and no other.
  `check_finished_deliveries` requires that a commit succeeds whenever the disks held exactly the delivery
  during the call and no node failed.

**One exclusion.** Faults that remove every copy of one file do not draw the files of an uncommitted
two-file append. The other file would be indistinguishable from a finished append.

**Two changed expectations.** A predictor computed from the response is now refused as `invalid_model`,
so a `where` filter produces the separation instead; both formulas stay in the workload. A fit may be
refused for a tombstone that was written again after the last commit scanned its worker.

| Rules | Snapshots | Result |
|---|---|---|
| First version | 402 | 8 doubled snapshots, all rewrites without an identifier whose rows did not overlap. Each commit had forgotten the holder that lost its copy |
| No directory grows unstated while one of its files lacks a replica | 1,175 | No wrong snapshot. One false refusal: a file had lost a third, spare copy |
| A lost holder counts only if one copy or too few replicas remain | 1,210 | No violation in 8,233 commits, 1,405 of them for a finished delivery, under 877 faults |

For the first defect I also considered remembering lost holders, as 0.2.0 did. That misses a file that
moved since the last commit, and it needs state. Counting replicas needs none. Its cost: after a disk is
emptied, an append to the same directory needs a stated result, which `nightly.sh` always has.

Reading the rules gave two more fixes that no run had hit. A list dropped a file when one holder was
silent and the other empty. An earlier night's list recreated its snapshot when the later file was lost.

## Real writers

`benchmarks/real_writers.py` makes 69 commits of what Spark 4.3, pyarrow 27, rsync 3.5, deltalake 1.8 and
pyiceberg 0.12 write. Release 0.2.0 committed 16 wrong or unfinished deliveries in it (without the
scenario that needs `--key`). The first version of the four rules had 68 expected outcomes: it refused the
second month of policy-months that have neither an identifier nor a month column. Now all 69 are as
expected. The thirty Spark nights pass with no new option.

Three more cases were still accepted then; `repeated-rows.md` has their rules.

## Real data

freMTPL2freq was committed and fitted in five layouts of 4 to 800 files, with and without `IDpol`. All ten
fits are within 0.00014 standard errors of statsmodels, and a copy of a file, or of half of one, is refused
in each.

It did not start that way. Without `IDpol`, 4% of the rows repeat, and in clusters: in files of 20,000
rows, two neighbours share 3,434 rows and have only 76 and 240 repeats within themselves. Every test of
independence takes that for a copy. The table splits the data without `IDpol`, in its own order, into n
files. *Start* and *end* are an overwrite in another order with one file written, and with one left.

| Rule without an identifier | First commit is refused at | Start is missed at | End is missed at |
|---|---|---|---|
| Any overlap beyond chance | n ≥ 34 | n = 800 | n ≥ 68 |
| And half of a file is shared (tried, not kept) | n ≥ 140 | n = 800 | n ≥ 68 |
| And 97% of a file is shared | n ≥ 300 | n = 800 | n ≥ 68 |
| And most of it with exactly one other file; such a file alone suffices | None up to 800 | None | None |

The files of a cluster are up to 99% shared, but at most 13% of those files' rows are in exactly two files. The
highest share of a file that does pair up is 82%. I first required 100% for a file that is spread over many
others. That missed the end for n = 68 to 300, because 1/n of the last old file belongs in the file that is
not yet written. `repeated-rows.md` continues with smaller files.

## Independent review of the changes since 0.2.0

The reviewer wrote neither the product's changes nor those of the tests, and read the difference of
`tests/history`, `tests/simulation` and `tests/coordinator` from 0.2.0 for these four changes.

| Change | Was the old test wrong? | As strict? | Action |
|---|---|---|---|
| Separation comes from a `where` filter, not from `C(claims == 0 and age == 18)` | Yes: that formula is now refused earlier, as documented | Yes. The level has the same rows and no claim. The old formula stays and must give `invalid_model`, and a complete job of either is a violation | Accepted |
| A fit may be refused for a tombstone that was written again | Yes: the file has arrived and no commit has seen it | No. It excused every path outside the snapshot that had changed in any way: the new pieces of a committed block, and an old tombstone that was only deleted | Replaced. The path must have been written since the scan, with a block that the snapshot lacks. An edited history, `piece_as_uncommitted`, shows the difference |
| Faults that remove a whole file skip an uncommitted batch | Not applicable: 0.2.0 had no batches | Yes. Every file that 0.2.0 could draw is still drawn, and emptied or old disks still hit a batch | Accepted. With all copies of one file gone and the temporary file deleted, the disks equal those of a finished append of the other |
| Verification's test skips the deletion of a `model` key that has its default value | Yes: a result of 0.2.0 lacks every newer key | No: it asserted nothing for those keys, although edits of them were still tested | Replaced. Such a deletion must decode to an equal result |

The stricter check at once found a false refusal that the loose one had excused, twice with three coordinators
and seed 3. A tombstone was its worker's newest file, and commits had seen it. A fit was submitted, the
tombstone was deleted, and the next commit lowered the worker's change time. The resumed job compared its
first scan with that lower time, and took the tombstone for a new arrival. The times now never decrease.

No check of a history requires the refusal for a redelivered tombstone, so
`end_to_end/commits/test_repeated_rows.py` now does.

## Release 0.3.0: refits, worker state and child processes

**Problem.** The release added paths that no history reached: stored sums, caches across jobs, tasks whose
ends go to replicas, child processes and relays. Two of them switch on only in a large cluster.

| Added | Why this way |
|---|---|
| Half of all jobs are refits, from a job or a file, mostly of a recent refit | Only a refit of a refit finds stored sums |
| A delivery that adds one claim, and one that rolls a file back | A restatement moves the estimate so far that the last round reads all rows. These give certified rounds that mix stored and new sums |
| A model with a time factor | It has separate stored sums for each level |
| `--small-limits`, a `sitecustomize` that lowers five constants | A setting in the product would serve only this test. The nodes log each release, so a run shows that it had some |
| Failing writes by `RLIMIT_FSIZE`, and a full disk if the state directory is a mount point | The first needs no privilege and runs in CI. Only the second gives `ENOSPC`, and so `store_full` |
| Power loss: kill a worker as soon as it stores sums, then shorten, zero or delete its recent files | A killed process keeps the page cache |
| `--upgrade-from` | Results of 0.2.0 become the sources of refits, and jobs cross the upgrade |

**Which blocks were read** cannot be seen from outside. `check_read_blocks` requires only that a worker
which cannot have had stored sums lists all of its blocks. With concurrent refits that is rare, so every
run ends by emptying all workers' state and refitting each model alone.

**Is the new workload sensitive?** With the checksum and the holder test of stored sums removed from the
product, one run of 200 s had 3 wrong fits among 545, and 11 failed jobs.

**Found in the product.** Reading what the damage fault can hit showed that a worker's file with the last
store revision had no checksum. One changed digit names another store, and the leader then answers
`store_behind` to everyone. No run had hit it; a test that flips each bit did. The file now has a checksum.

**Mistakes in the checker.**

- A rollback needs `--reinstate`, also with its hash, as the manual says. My producer omitted it and waited forever.
- A refit's `new_blocks` exchange covers only the new blocks. It must now have exactly their rows.
- A job that ends before the upgrade has the refusal code of 0.2.0 for one formula.
- A fit was refused for a rolled-back file that was on both holders at its submission, and that a commit
  took 26 ms later. The checker took that file for a tombstone. The refusal was true, and is now allowed
  for exactly the versions that a later rollback delivered.

**The simulation** now has an uncommitted file in 15% of its schedules, and an exchange over a subset of
the blocks. It requires that no exchange closes before the job's scan, which the first exchange overlaps.

**Review of the simulation's change in ecff10f**, by a reader who wrote neither. It is as strict: a
contribution's checksum covers the ranges that the worker kept, and the audit compares it with the ranges
that the coordinator counted. No fault, rate, seed or mutation was removed. But no mutation showed that a
lost release is caught; one that counts released ranges as covered now does.

**Review of five changed expectations**, by a reader who wrote none. The tombstone expectation, the
verification skip and the rows of `new_blocks` are as strict as before, or stricter. Two were too weak:
the refusal code of 0.2.0 was allowed for a job that was only submitted before the upgrade, and a refusal
for a rollback was allowed as soon as its delivery began. They now require that the job ended before
the upgrade did, and that the reinstating commit had begun. `test_cause_checks.py` has both cases.

### Runs of 0.3.0

Four runs of 270 s at bfa3f2a, on one machine with four workers. None had a violation. *Stored* counts the
refits whose last round used stored sums. The first two began on 0.2.0, which made 160 of their fits, and
had their state on a tmpfs that was filled five times.

| Store, seed, options | Faults | Commit requests | Snapshots | Fits | Of them refits | Stored | Largest drift |
|---|---|---|---|---|---|---|---|
| SQLite, 31; 20 clients, upgrade, `--identity column` | 94 | 647 | 58 | 743 | 315 | 95 | 0.0027 |
| etcd, 32; 20 clients, upgrade, `--small-limits` (50 releases) | 78 | 686 | 63 | 769 | 398 | 120 | 0.0024 |
| SQLite, 33; no pause between deliveries, `--small-limits` | 80 | 1,192 | 160 | 214 | 115 | 30 | 0.0002 |
| etcd, 34; no pause between deliveries, `--identity key` | 99 | 967 | 139 | 215 | 110 | 11 | 0.0004 |

Ten runs in the preceding half hour had 997 faults, 9,832 commit requests and 4,108 fits. Their only report
was the true refusal above. At bfa3f2a, 100,000 simulated schedules had 285,195 faults, 45 million events
and no violation.

In the run with seed 32, one coordinator logged 12 tracebacks from uvloop, about TLS connections that were
already closed. No check failed, and I did not trace them further.

One run at 3c78980 used 12 separate machines and 20 clients for 140 s, without deliveries. Its eight
faults were power losses of one or all workers or coordinators, pauses and a partition. It checked 1,142
fits, 192 of them with a silent worker and 59 across a change of leader, and found no violation. The
largest drift was 0.0013. Of its refits, 298 read no rows, 41 some and 68 all, and 154 had no stored sums.

Two runs of 240 s repeated the check on the released source, with the two stricter expectations, and
found no violation. On etcd (seed 51; 20 clients, upgrade, `--small-limits`) it checked 774 fits and
584 commit requests, and on SQLite (seed 52; no pause between deliveries, `--identity key`) 386 and 672.
The largest drift was 0.0020.

### Runs of 0.2.0

These figures were in `docs/guarantees.md`. No run had a violation.

| Runs | Faults | Complete fits | Across a change of leader | Largest drift |
|---|---|---|---|---|
| 12 machines, random partitions, lost and reordered packets, slow disks, clock jumps, pauses, power loss | 34 | 1,348 | 26 | 0.00005 |
| 12 machines, clocks off by a day, a leader cut off, two machines replaced, power loss of every node | Scheduled | 1,700 | 19 | 0.00004 |
| 12 machines, partitions that leave rows without a holder, power loss of all coordinators or workers | 23 | 685 | 33 | 0.00007 |

## Release 0.4.0: types, periods and limits

**Problem.** 0.3.0 passed every history and still published wrong nights. All of the checker's files had one
schema and no partition directory, and no refit had a limit or a new period.

I considered adding columns and directories to the main dataset. That would change the workload of the existing
seeds, and its oracle counts rows on a fixed grid. So `--nightly` adds a second dataset to the same cluster and
history, with a dense oracle over the intended rows. The checks that do not depend on the rows run on both.

The promises were listed from the manual by a reader who wrote none of the product's changes. The last column is
what the checks report when that delivery alone runs against 0.3.0.

| Promise | Delivery | 0.3.0 |
|---|---|---|
| Rows are compared in the dataset's types | A half-finished compaction of `day=` directories; a day written again as a midnight timestamp | A snapshot that is no delivery |
| Distinct keys are no repeats | A day's rows again, with `042` for `42`, or another last digit of 23 | Never commits |
| A column keeps its type | Numbers and an ordered band as text; `month=01` after `month=12` | Refits refused |
| An ordered column keeps its order | Every file; one model has `increasing(C(band))` | The reference is `high` |
| A period without a claim counts as the latest in time | 20 rows of a new month | February merged into December |
| Missing claims are refused as such | A new month of 30,000 rows without a claim | The cause is not named |
| A window may replace all periods | Six new files for all old ones | Refit refused |
| `_batch=2` is a partition | A day below such a directory | Never commits |
| A failed Databricks job's part is never committed | It has as many rows as the retry's | A snapshot that is no delivery |
| A key returns one snapshot | A commit without changes, retried during later deliveries | A later snapshot |
| A bad day breaks a limit that names it, and a good one does not break the delivery ratio | A day without claims, or with mileage in thousands | Not run: it lacks these limits |
| A job on replaced files ends at once | After each removal, a fit with a delay timeout of 1,800 s | Not run |
| A commit survives paused children and briefly silent workers | Pauses that are timed to hit commits | Not run |

The history has no `--column-type`, no `predict` or `evaluate`, no credibility term and no late claims in this dataset.

### Runs

Each had four workers on eight cores of a shared machine, and 170 to 230 s of faults. The columns after *Main fits*
are the nightly dataset's. Seeds 71 to 74 preceded the two fixes below, and only 78 to 80 also damaged the nightly
dataset's disks.

| Store, seed, options | Faults | Main fits | Snapshots | Commit requests | Fits | Of them refits | Violations |
|---|---|---|---|---|---|---|---|
| SQLite, 71; key | 50 | 410 | 19 | 370 | 75 | 51 | 0 |
| etcd, 72; identifier | 46 | 579 | 23 | 443 | 100 | 63 | 0 |
| etcd, 73; key, `--small-limits` | 56 | 729 | 30 | 459 | 127 | 81 | 0 |
| SQLite, 74; no pause between deliveries | 55 | 512 | 32 | 465 | 147 | 90 | 0 |
| etcd, 75; key, `--small-limits` | 46 | 661 | 23 | 483 | 118 | 63 | 0 |
| SQLite, 76; short pauses | 72 | 633 | 30 | 406 | 141 | 84 | 0 |
| etcd, 77; identifier, 20 clients | 57 | 1,055 | 20 | 394 | 86 | 54 | 0 |
| SQLite, 78; key | 86 | 1,025 | 36 | 571 | 165 | 102 | 0 |
| etcd, 79; identifier | 100 | 687 | 33 | 535 | 143 | 93 | 0 |
| SQLite, 80; short pauses, `--small-limits` | 94 | 658 | 34 | 477 | 147 | 93 | 0 |
| All | 662 | 6,949 | 280 | 4,603 | 1,249 | 774 | 0 |

Every kind of delivery occurred at least 10 times, and all 66 refits of a bad day broke the limits. 849 commits
repeated a key. 119 commits of a finished delivery overlapped paused children, and 86 paused workers. The largest
drift was 0.0051.

Two runs of 100 s at 7ae4e83 followed the new supervisor of child processes (etcd, 81; SQLite, 82). They had 102
faults, 978 main and 145 nightly fits, and no violation.

**Found in the product**, both by reading the durations of a passing history:

- A commit of one small file took 10.2 s beside an idle replica, until the worker replaced its paused child. A task
  was hedged only after another had replied, and this exchange has one task. With a hung read it would have waited
  for 120 s. An exchange's only task is now hedged too.
- A fault found no child to pause. `cluster up` counted its usable cores after narrowing its own affinity mask, so
  four workers on eight cores had 2, 1, 1 and 1. This came with the cgroup quotas, and was never released.

**Not fixed then.** With paused children, a commit waited the 5 s of the worker's memory reservation: the longest
took 7.7 s in seeds 75 to 78. In those seeds, three nights' refits took 13 to 16 s, about as long as the children's
replacement. My guess, which I did not test, is that only a worker's first task accrues time, so the tasks of
concurrent jobs are hedged one after another. The wait for a child that is already paused has since been cut to 0.5 s,
which only a unit test shows.

**Mistakes in the checker.** A block's identity has its partition values sorted by name. The retries of an earlier
night had the producer's client name, and so counted as commits of the current delivery. The `new_files` exchange
covers only the new rows.

### Review of the fault tests' changes since 0.3.0

| Change | As strict? | Action |
|---|---|---|
| `check_true_causes` allows an early refusal for a removed block | No. It sufficed that a later delivery had begun, and a copy on a silent worker was ignored | Replaced. A commit of that delivery must have begun, and no worker may have had the block throughout |
| `check_fresh_reads` lets a key return the snapshot of its unchanged commit | Yes, but nothing required it | Added `check_repeated_commits` |
| `check_finished_deliveries` was not changed | It still excused a refusal under any fault of a node | Paused children, and workers paused for under 12 s, no longer excuse one |
| `test_sample_faults.py` drives the core | No. It lost the immediate reconnection and the repeated reply, and passed if the fault was never injected | All three are restored |
| `faulty_node.py` keeps the levels cache and the children, and selects exchanges by name | Yes: every exchange is still paused, now with and without cached levels | Accepted |
| The simulation's hooks for commits and removed blocks | Yes: the base world has the same faults, random draws and conditions | Accepted |
| `test_pool.py`: a missing block fails the task of hashes, not one range | Yes, for the new protocol | Accepted |
| `test_runner.py`, `test_tasks.py` and `test_levels_cache.py` build their request with a helper | Yes: no assertion changed | Accepted |

## Release 0.4.0: the caches and incremental tables since fdc93b5

### Histories

Each had `--nightly`, four workers on a shared machine, and 110 to 120 s of faults. Seeds 101 and 102 ran at ff1cfda,
103 at f532ad4, and the others at c1d28ef.

| Store, seed, options | Faults | Main fits | Nightly fits | Main refits with a commit | Violations |
|---|---|---|---|---|---|
| etcd, 101; `--small-limits` | 38 | 384 | 67 | 8 | 0 |
| SQLite, 102; key | 56 | 544 | 96 | 11 | 0 |
| etcd, 103; identifier, short pauses | 47 | 328 | 72 | 9 | 0 |
| etcd, 104; key, `--small-limits` | 54 | 315 | 75 | 10 | 0 |
| SQLite, 105; identifier, `--small-limits`, short pauses | 41 | 385 | 74 | 8 | 0 |
| etcd, 106; short pauses, files of 150,000 rows | 55 | 618 | 95 | 15 | 0 |
| All | 291 | 2,574 | 479 | 61 | 0 |

The largest drift was 0.0031.

### Policy-months

The history's rows are few, so a separate script, which is not in the repository, ran three workers with two replicas on
`synth` data: 6 million rows as `policy-months` and as `monthly`, and 4.5 million in files of 12,000 rows. Each ran with
the default cache and with one of 5 to 6 MB for each core. It fitted up to 16 models (filters, weights, an offset, a
spline, folds, robust errors, five families) and refitted four of them, with pauses for idle work. In between it rewrote
a file's claims, exposures or covariates; overwrote, zeroed, truncated, swapped and deleted the workers' state files,
also while they ran; and killed workers, children and the leader, also during `refit --commit`.

Each result was compared with a dense NumPy Newton step on the delivered files, and had to be within its own
`drift_bound` plus 2·10⁻⁵. In four runs that I measured, each rewrite moved a coefficient by 0.02 to 7 standard errors.

| Commit | Runs | Results | Wrong | Largest drift | Largest error of a standard error |
|---|---|---|---|---|---|
| ff1cfda | 4 | 432 | 0 | 0.0041 | 0.45% |
| cba806e | 6 | 698 | 0 | 0.0048 | 0.49% |
| c1d28ef | 6 | 747 | 0 | 0.0049 | 0.49% |

Seven commits were refused because a killed worker did not answer, as documented.

**Mistakes in the script.** Four refits of the spline seemed to exceed their bounds, because the reference took its
boundary knots from the rewritten rows, and a refit keeps the earlier ones. At cba806e it also gave one column as both
offset and exposure, and recomputed a fit whose files had been replaced. Both were rightly refused.

**Not covered.** Layouts or stored samples across `--column-type`, clustered errors, penalties, a full disk at this
size, and an upgrade during a history.

### Review of the fault tests' changes

| Change | As strict? | Action |
|---|---|---|
| `check_true_causes` accepts `commit_refused` | No. Nothing related the refusal to the commit's outcome, so a complete refit after a refused commit passed | Added `check_refit_commits`, with three edits that fail it |
| `check_read_blocks` lets an earlier fit explain stored sums | Weaker by necessity, as idle workers now store them. A fit that uses stored sums still fails | Accepted |
| Every other delivery commits through a refit | The same checks apply. The recorded call spans the refit too, so a later fault can excuse a refusal, and these keys are repeated only by retries | Accepted: the other deliveries keep the exact interval |
| `test_planner.py` no longer checks `compute_coverage` | Yes: `test_manifests.py` checks the reported coverage | Accepted |
| `test_preparation.py` awaits only the blocks outside the job's task | Yes: the task stores its own, and a new test covers requested entries | Accepted |
| The simulation's commits have no `holder_index` | Yes: the field is gone, and the random draw is kept | Accepted |
| `test_periods.py` expects numeric text to convert in an earlier release's refit | Yes: it compares names and estimates, and other text must still be refused | Accepted |
| The other changes in `coordinator/`, `worker/` and `store/` | Yes: they follow new interfaces | Accepted |

## Release 0.4.0: caches at their real thresholds, and deliveries on separate machines

**Problem.** No history had rows beyond the column cache, 32 files on one core, or rows that do not merge. So none
reached a stored sample, a subtotal, a layout on disk or unmerged cells. A history on separate machines had one snapshot.

| Choice | Reason |
|---|---|
| Policy-months stay on the grid, with two more columns whose `floor` is the grid's age | One is constant in a policy, so its rows merge; one is not, so they get cells. The oracle still fits counts |
| A `sitecustomize` logs each cache file's loads and writes, and pauses the writer on request | Names in the disk cache are hashes, so a poll of the directory cannot tell a sample from a column, and would miss the moment. It changes no threshold |
| Idle periods between episodes | With 20 clients the workers are never idle, and cells are built only then |
| A remote producer writes the next version when the dataset has a snapshot of the last | With a schedule by the clock alone, a paused machine and a later delivery give a state that is no delivery, and that no commit can detect |

**Mistake in the checker.** The first run with remote deliveries reported 43 false refusals. The machines had written
a version before the client recorded its start. A delivery now starts at the last read that lacked the previous snapshot.

### Runs

Each had 20 job clients, four cores of a shared machine, and its state on a tmpfs. *Caches* is three workers with
`--layout policy-months --block-rows 45000 --cache-bytes 16000000`, and 240 files (120 in seed 204). The counts include the
nightly dataset, but for the refits with a commit.

| Store, seed, options | Commit | Seconds | Faults | Of them in a write | Fits | Of them refits | With a commit | Commit requests | Violations |
|---|---|---|---|---|---|---|---|---|---|
| etcd, 201; nightly, key | da487eb | 200 | 89 | 0 | 1,193 | 642 | 9 | 656 | 0 |
| etcd, 202; caches | 1a4adb9 | 200 | 26 | 4 | 327 | 178 | 6 | 533 | 0 |
| SQLite, 203; caches, key | 08b28bf | 720 | 76 | 19 | 1,076 | 662 | 39 | 2,245 | 0 |
| etcd, 204; caches, nightly, identifier | About d980fb7 | 780 | 116 | 14 | 2,068 | 1,302 | 42 | 4,865 | 0; see below |
| etcd, 205; caches | 51ceb74 | 720 | 73 | 16 | 749 | 455 | 28 | 2,005 | 0 |
| etcd, 206; `--small-limits`, nightly, key, policy-months | 45eef95 | 130 | 44 | 0 | 259 | 165 | 6 | 624 | 0 |
| All | | | 424 | 53 | 5,672 | 3,404 | 130 | 10,928 | 0 |

They made 461 snapshots, and the largest drift was 0.0041. The disk was filled five times. Power was lost in the write of
10 samples, 4 layouts, 7 subtotals and 8 files of the hash index. Seed 205 logged 225,131 loads of samples, 1,303 of
layouts and 4,317 of subtotals; 997 sums over merged rows and 248 over unmerged cells; and 11,811 damaged files that were ignored.

Seed 204 first failed `check_limits` three times, by a mistake in the checker. A second compaction wrote the same bytes
under a new name, and the check expected a new block, although a renamed file is the same one. It now compares ids, as
`check_refit_changes` does, and the same history passes. Up to that seed, the fault of an interrupted write also
lasted through the idle period after it, and could excuse a refusal there.

With remote deliveries, a TLS deployment on loopback had 409 fits, 212 of them refits, and 13 snapshots under pauses and
kills, beside `busy_cluster.py burst`, without a violation.

**Limits.** These power losses kill a process and tear its files; they do not test `fsync`. In the runs with caches, up to
half of the jobs were refused as `unreachable_blocks`. No history has a Delta table, `--incremental` or a cancelled `refit --commit`.

### Found by the simulation

Schedules 0 to 39,999 had four violations at 08b28bf, from two causes. The suite runs only the first 400.

| Schedules | Cause | Fix |
|---|---|---|
| 20441, 33706, 35829 | An inventory had one entry twice. The first comparison counted both and later ones one, so the leader deleted another file's key or raised `IndexError` | `compare_files` counts a repeated entry once |
| 30592 | Scans were answered out of order. A reply of "unchanged since version 9" was checked against version 5, and a job missed an uncommitted file | A reply counts only if the leader has its version |

A real worker lists a path once, and answers in order on one connection, so I expect neither in a real cluster. The
simulation's network and disks are meant to be worse, so both were fixed in the product and both seeds are tests.
After that, schedules 0 to 99,999 had 285,334 faults, 55 million events and no violation.

### Review of the changed tests

| Change | As strict? | Action |
|---|---|---|
| `summary` and `partial_score` may have 75% of the rows | The quorum is right: rounds and `levels` still need every row. But the summary had been the source of the totals, and nothing compared them | Added `check_row_totals`, with four edits that fail it, and an edit below the summary's quorum |
| The test of 1,000 workers tried three seeds until one completed a job | No. Both refusals of seed 0 are true, since new messages shifted the random draws, but a further seed is no answer to a failure | Replaced. Seed 0 stays, and must complete every job once they name their snapshot and wait |
| Simulated workers answer probes instead of sending progress | Yes: as real ones do, on the same lossy network, with every fault and mutation. In 396 schedules overlaps fell from 223 to 101, and releases from 64 to 23 | Accepted |
| `test_partial_score.py` | Stricter: it lists one more exchange, and has five more cases | Accepted |
| `test_pilot.py` uses a denser sample to lose | Yes. At the old density no exchange uses the sample after the summary, so the old test had no subject | Accepted |
| `test_study.py` compares `covered_share` | No: both values are 1 by construction | The two forms' totals are compared again |
| `test_commit_histories.py` | Yes: its oracle still visits every file, and it caught seven of eight mutations of the skipped blocks. The eighth needs a listed hash, which it never drew | Added such lists, which catch it |
| `test_hash_index.py` | Its oracle is the former implementation, but for type annotations. Prepared orders by odd seeds left no key without them, and no integers with them | Every night is checked both ways |
| `benchmarks/faults.py` checks fits on the cluster | No: it lost the standard errors and the counts. Its long link also lost a second of idle time before the timed fit | The checks are restored. The pause is not, so that case times a warm connection |
| `test_standby_plans.py` was not changed | A brief absence now moves no block, so its paused worker had no effect | The absence is long again |

### Repeated after the last changes

The options are those of *caches* above, but seed 208 had 120 files of 90,000 rows.

| Store, seed, options | Commit | Seconds | Faults | Of them in a write | Fits | Of them refits | With a commit | Commit requests | Violations |
|---|---|---|---|---|---|---|---|---|---|
| etcd, 207; key | b69c372 | 900 | 90 | 21 | 1,087 | 591 | 25 | 2,447 | 0 |
| SQLite, 208; nightly, identifier | d866776 | 600 | 91 | 12 | 1,961 | 1,315 | 38 | 4,715 | 0 |
| etcd, 209 | 866b906 | 300 | 32 | 8 | 390 | 224 | 14 | 866 | 0 |

The largest drift was 0.0059. At b69c372, 60,000 simulated schedules had 171,078 faults and no violation, and at 866b906
the first 15,000 had none.

| Later change of a test | As strict? | Action |
|---|---|---|
| `test_replica_checks.py` tests the schedule of the count | No: it replaced the file, with its tests of a large loss and of a scan that a commit overtakes | Both are restored, and pass |
| `test_stored_sums.py` waits for the preparation before the first refit | Yes: the old one raced with it. A refit without sums must still list every file, in the test of torn entries | Accepted |
| `test_planner.py` advances the clock before a lost worker's rows move | Stricter: it also requires that none move earlier | Accepted |
| `test_inventory.py` no longer refuses a Delta table at the root | Yes: that is now a feature, and nested tables stay refused | Accepted |
| `test_delta_tables.py` copies a replica without `--delete` | Yes: that is the manual's command | Accepted |
| The other changes in `coordinator/`, `compatibility/`, `store/`, `worker/` and `protocol/` | Yes: they add cases or follow new interfaces | Accepted |

### On separate machines, with deliveries

`observe` and `deliver` on virtual machines, with TLS, etcd and policy-month rows. These power losses drop unsynced writes.

| Commit | Machines | Job clients | Faults | Deliveries | Fits checked | Of them across leaders | Largest drift | Violations |
|---|---|---|---|---|---|---|---|---|
| 45eef95 | 8 of 96 workers, beside 20 clients of another dataset | 3 | 2 pauses and a power loss among the 8 | 16 | 1,155 | 0 | 0.0043 | 0 |
| 2297b99 | 6 workers with a cache of 12 MB, and 3 coordinators | 20 | 11 partitions, 12 pauses and 4 power losses | 20 | 1,811 | 30 | 0.0016 | 0 |

Neither run had a full disk, or a power loss that was aimed at a write. Their check of refusals was too lax: without a record
of the disks, it also accepted a path of an earlier delivery as the cause of `uncommitted_changes` or `unreadable_block`. That is
corrected, but these histories were not kept, so they show only that the answers were right. A local history at 2297b99 passed with
966 fits and 37 faults, and so did 44,886 simulated schedules.
