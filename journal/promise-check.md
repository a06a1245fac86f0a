# The promises of 0.6.0, checked under faults

An independent tester (a model), which wrote none of the product, recorded what clients sent and received while nodes failed under load.
It then checked each record against the requirements and the manual. No answer was wrong, and nothing was lost. It found one crash and two
tracebacks in logs, which are fixed. Its harness shares no code with [the history checker](history-checker.md), and is not in the repository.

## The promises

| Promise | What the record must show |
|---|---|
| A fit is the pooled fit | Its drift is at most `drift_bound`, which is at most the tolerance. Standard errors, deviances, the row count and the coefficients' names are within the limits of `docs/guarantees.md` |
| Each row counts once, at the round's estimate | Each round's contributions cover the snapshot exactly, have the round's token, and come from workers that had those rows |
| No partial answers | A job is complete, unless its client cancelled it, or it had a delay timeout of 1 s and was refused as `unreachable_blocks` during a fault or within 10 s of one |
| Jobs and results are durable | Every accepted job ends. Every result has the same bytes after all nodes are killed. A key returns its job, and a final status never changes |
| A snapshot is what its producer stated | It has the delivery's files, or the rows of the table's version. A delivery with repeated rows, a wrong row count or a missing file is refused. A fit reads the snapshot that it names, or one that was the latest during its submission |
| Runs | Repeated, concurrent and delayed calls make one commit and one publication. A run whose client is killed after the commit finishes. `--atomic` publishes all or none. Exported files equal the stored results |
| Held models | No result with a faulty delivery is published before its acceptance, even if the model missed that night or a correct one followed. After a revert, a correction or an acceptance, the next night is published |
| No older state | No coordinator returns an older snapshot, publication, job state or epoch than one that any client had received before the request. An epoch has one leader |
| No answer without the store | Nothing is answered while etcd has no quorum, or while all its members run on old disks |
| Progress without a zone or a node | The fault stays in effect until a new fit of each dataset and a new night have finished, which must take under 60 s |
| Scoring and draining | An output has each selected row once, with its prediction. Concurrent drains of the only two holders of a table never both succeed |
| Nodes | None ends unasked, crashes when it is stopped, or logs a traceback |

## The method

Each cluster ran on one machine, and two clusters shared five cores. It had three zones, each with a coordinator, an etcd member, clients and usually two
workers. All links had TLS, except those to MinIO. TCP proxies blocked, reset, delayed or throttled each link, in one direction or both,
including those between etcd members. After half of the partitions the blocked bytes arrived late. Three further clients read from one
coordinator each, without a proxy, so that a deposed leader always had a reader.

The checker imports nothing of the product. It generates the rows again from their seeds, and fits them with its own Newton's method. On seven
small models, that fit was within 10⁻⁸ standard errors of statsmodels'. For a shrunk factor it takes the reported strength, so REML is not checked.

| Scenario | Data | Faults | Runs | Faults applied | Fits |
|---|---|---|---|---|---|
| Zones | Deliveries, and a Delta table on two workers | One at a time: the leader's zone killed, paused or cut off; partial and one-way partitions; etcd's quorum, an old store and a replaced member; old and empty workers' disks; split blocks; a rolling restart | 4 | 104 | 2,037 |
| Shared storage | Plain files, Delta and Iceberg in MinIO | One at a time: zones and workers as above; MinIO paused, slow or cut off | 4 | 80 | 1,175 |
| Wide factors | 2,400 postcodes: fixed, within districts, or beside 400 vehicles | Overlapping: relays killed while they hold sums; leaders killed as a subtotal arrives; partitions | 3 | 44 | 307 |
| Wide replies | 1,998 dense parameters | Overlapping: killed and paused relays, restarted leaders, slow links and partitions | 4 | 90 | 53 |
| Segments | 33 million rows, and caches of 12 to 300 MB | Overlapping: slow workers, damaged caches, killed children, replaced disks | 4 | 175 | 529 |
| Overlap | Up to five datasets of all kinds | Those of leaders, workers and the network at once | 5 | 308 | 1,076 |
| Events | Deliveries and Delta | The leader killed, paused or cut off as it logs an acceptance, a commit or a result | 3 | 134 | 549 |
| Exits | Delta in MinIO | SIGTERM for all workers | 2 | 43 | 62 |

Relays add sums only beyond 256 MiB of replies. One run of wide replies reached that with 18 workers; the other wide runs lowered that limit.

## The numbers

The 29 runs took 101 minutes in all, on commits from 5cfed1c3 to bf72f3b7.

| Quantity | Value |
|---|---|
| Faults; their kinds | 978; 56 |
| Fits compared with a pooled fit; with wide factors; with stored sums; with split blocks or other row ranges | 5,788; 220; 1,215; 150 |
| Largest drift; largest error of a standard error | 0.0050 standard errors; 0.51% |
| Snapshots; publications; held results; invalid deliveries | 1,316; 2,054; 246; 73 |
| Leaderships; resumptions of jobs and of runs; fits with a round of an earlier leader | 266; 1,015 and 255; 44 |
| Subtotals of relays; exchanges repeated for a lost one | 2,278; 14 |
| Reads of state; scored outputs | 39,816; 256 |
| Faults that had to permit progress; the longest wait for a fit and a night | 107; 24 s |

The slowest job took 147 s, while leaders failed about every 12 s. Another slow job was traced: two crashes had made jobs run one at a time, as
documented, and runs of a higher priority kept preceding it.

After the last fix, all eight scenarios ran again on commit 14a4b7f2, with the seed that had shown it. They had 167 faults, 1,215 compared fits and no violation.
The largest drift was 0.0034 standard errors, and the longest wait for a fit and a night 19 s.

## The finds

| Find | Frequency | Fix |
|---|---|---|
| A worker that read a Delta table in S3 ended with SIGSEGV or SIGABRT after SIGTERM, while the interpreter was finalized | 6 of 111 stops | It exits without finalization. Then 117 of 117 stops had the code 0 |
| A deposed leader logged the traceback of a write whose caller had left | 4 runs | The error is retrieved |
| A leader logged a traceback of uvloop for a TLS connection that had closed | 1 run | That message is omitted from the log |
| A worker logged a traceback when a build compared a file whose copy was damaged | 1 run | That build is skipped without an error |

The kernel's log revealed the first. The harness had ignored the exit code of a node that it stopped itself, and now checks it.

## Whether the check can fail

- **Corrupted records.** All 43 kinds of corruption were reported, each as the expected violation. They include the estimates of a fit without one file or with one
  file twice under a right manifest, a shift of 0.021 standard errors, a stale read and the publication of a held result.
- **A coordinator without its check of leadership** before a response gave four stale reads in a minute of faults.
- **A coordinator that takes a lost subtotal for zero** passed at first: none of 17 random kills had hit a relay that held sums. A new fault
  pauses two holders, so that the exchange stays open, and then kills the relay. The defect then gave a wrong null deviance, which was reported.
  The unchanged product repeated 12 exchanges under that fault, and its 141 fits were right.

The checker itself was wrong three times. Each case was read in the record before the checker changed:

- It reported `store_behind` as an error. That is now accepted while the store is old, and only then.
- It expected a result that had left its model's history of 48 MiB, which ended that run's audit. The run is not counted above, and models now keep 1,000 results.
- It expected a new snapshot after a month was appended to an Iceberg table and deleted again. The same snapshot is now accepted if the rows are the same.

## The fault tests that changed meanwhile

The tester also read `git diff 1275512c b7c1d8e0` for the tests of the scheduler, the simulations, the history checker and the workers' tasks and segments.
No seed, number of schedules or assertion on rows was loosened. The tests of offers and releases left with that mechanism, and so did one of the simulation's removed guards.
Its 399 schedules reach the replacement, with 1,731 hedges of overdue tasks. Two tests follow the intended change: a queued task is now hedged
on idle replicas, and the false alarm that withdraws its hedges now precedes the other workers' replies.

## Not covered

- Separate machines, more than 18 workers, lost packets, clock errors, and power loss: a killed process keeps the page cache.
- SQLite, a full store or disk, backups, upgrades, and the renewal of certificates and tokens.
- Commits from a scan, vacuums, plans of copies, deletion vectors, Iceberg's position deletes, and real S3.
- Smooth terms, `mrf`, frozen refits, penalties other than credibility, clustered errors, and the Gaussian and negative binomial families.
- The limit on the rate change: holds came from the delivery ratio alone. A holdout's own figures were not compared.
- The order of priorities, and whether the workers that a refusal names were the unreachable ones. One doubtful refusal was traced in the logs, and was true.
