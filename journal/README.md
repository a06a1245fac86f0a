# Journal

Each entry records one design decision: the problem, the options with their numbers, what failed, and the choice. An entry describes the
code as it was when it was written, so its module names and links to tests may be out of date. The [manual](../README.md#documentation)
describes the present product. Add each new entry to this index, and mark the entries that it supersedes.

## Commits and datasets

| Decision | State |
|---|---|
| [Commits of explicit deliveries](explicit-commits.md) | Current |
| [One check for every source of a commit](stated-commits.md) | Current |
| [The time of a commit, against 0.5.0](commit-time.md) | Current |
| [Delivery files, their uploads and the writer](delivery-files.md) | Current |
| [The check for a forgotten commit, and hidden files](submission-check.md) | Current |
| [The table resolver](table-resolver.md) | Current |
| [Shared storage, deletion vectors and column mapping](shared-storage.md) | Current |
| [A recorded row identity](row-identity.md) | Current |
| [Needed copies, and where erased rows remain](needed-copies.md) | Current |
| [Expiry, reverts and the deletion of a dataset](dataset-history.md) | Current, except that [Needed copies](needed-copies.md) replaces the rules for what may be deleted |
| [Commits that visit only the changed files](block-tables.md) | Current, except that [Commits of explicit deliveries](explicit-commits.md) replaces the rules that read the tables, and [Blocks by integer index, and checkpoints](block-indices.md) their containers |
| [A commit's hashes as exchanges of the core](commit-exchanges.md) | Current |
| [Repeated rows that still count twice](remaining-repeats.md) | Current |
| [Changes that a scan cannot see](unobservable-changes.md) | Current |
| [The hash index as runs on disk](hash-index.md) | Current, except that [A recorded row identity](row-identity.md) replaces the statistical tests |
| [Finding repeated rows](repeated-rows.md) | Current, except that [A recorded row identity](row-identity.md) replaces the tests for legitimate repeats |
| [Delta tables](delta-tables.md) | Current, except that [The table resolver](table-resolver.md) replaces the rules for commits and jobs, and [Shared storage](shared-storage.md) two refusals |
| [Retries, writers' layouts and remedies](retries-and-remedies.md) | Current, except that [Commits of explicit deliveries](explicit-commits.md) replaces the records of keys and the remedies |
| [Blocks that differ from the snapshot in every commit](settled-blocks.md) | Superseded by [Commits of explicit deliveries](explicit-commits.md) |
| [The rules of a commit](commit-rules.md) | Superseded by [Commits of explicit deliveries](explicit-commits.md) |

## Nights and refits

| Decision | State |
|---|---|
| [Holds that belong to the dataset](holds-of-datasets.md) | Current |
| [Each delivery's own change of the rates](delivery-rates.md) | Current |
| [Judging a delivery that a compaction has diluted](diluted-deliveries.md) | Current |
| [Models, runs and held deliveries](models-and-runs.md) | Current, except that [Holds that belong to the dataset](holds-of-datasets.md) replaces the rules of holds, imports and waiting runs |
| [Declared bounds, and the error of a young period](declared-bounds.md) | Current |
| [Limits that catch a bad delivery](delivery-limits.md) | Current |
| [What a refit promises its user](refit-interface.md) | Current, except that [Periods are declared](declared-periods.md) replaces the recognition of time factors |
| [Stored sums for the nightly refit](stored-sums.md) | Current, except that [Nights of 50 models](many-models.md) sums packed segments |
| [Stored sums by segment, and the cost of a small file](segments.md) | Current |
| [Full passes in idle time](idle-sums.md) | Current |
| [Nights of 50 models](many-models.md) | Current |
| [A refit's exchanges, and the cost of a night of 50 models](refit-exchanges.md) | Current |
| [Results that cost only their delivery](compact-manifests.md) | Current, except that [Full manifests that the client builds](split-manifests.md) replaces their rendering |
| [Full manifests that the client builds](split-manifests.md) | Current |
| [The latency of a night](night-latency.md) | Current, except that [The hash index as runs on disk](hash-index.md) replaces the index of samples |

## Columns and formulas

| Decision | State |
|---|---|
| [One declared type, and one conversion](declared-column-types.md) | Current |
| [Periods are declared](declared-periods.md) | Current |
| [Saved fits are upgraded once, on loading](upgrade-of-saved-fits.md) | Current |
| [Totals in CSV files](csv-totals.md) | Current |
| [Input that has two readings](unobservable-values.md) | Current |
| [Reading a CSV file](csv-speed.md) | Current |
| [Binding a formula to the data](formula-binding.md) | Current |
| [Splines](splines.md) | Current |
| [Smooth terms, and one search for all strengths](smooths.md) | Current |
| [Wide factors](wide-factors.md) | Current |
| [Standard errors of two wide factors](crossed-errors.md) | Current |
| [Stationary strengths of wide fits](stationary-strengths.md) | Current |
| [What replies reveal](revealed-rows.md) | Current |
| [Estimates and tests that stay approximate](approximate-statistics.md) | Current |
| [The table of combinations](combinations.md) | Current |
| [One schema for each snapshot](dataset-schema.md) | Current, except that [One declared type, and one conversion](declared-column-types.md) replaces the implicit conversions |
| [The meaning of a column, in Parquet and in CSV](input-types.md) | Current, except that [One schema for each snapshot](dataset-schema.md) replaces the discovery of types, and [Totals in CSV files](csv-totals.md) the search for totals |
| [The order of periods](periods.md) | Superseded by [Periods are declared](declared-periods.md) |

## Estimation

| Decision | State |
|---|---|
| [One Newton driver](newton-driver.md) | Current |
| [The size of the pilot's sample, and one round against two](sampling-and-round-count.md) | Current |
| [Binding and the pilot from segments](segment-pilot.md) | Current |
| [The pilot on unlike blocks, and convergence from hard starts](pilot-and-hard-starts.md) | Current |
| [Two rounds with a heavy-tailed column](heavy-tails.md) | Current |
| [Convergence from any start, and separation that is checked](line-search-and-separation.md) | Current |
| [The study of pilots, and the defaults that follow from it](study.md) | Current |
| [Probit, cloglog and the estimated shape](links-and-shape.md) | Current |
| [The dispersion in the log-likelihood](likelihood-dispersion.md) | Current |
| [Rows with zero weight or exposure in the degrees of freedom](degrees-of-freedom.md) | Current |
| [Penalties, credibility and monotonic terms](penalties.md) | Current, except that [Errors and tests of the model that is filed](term-tests.md) gives constrained models standard errors |
| [An estimated Tweedie power](power.md) | Current |
| [Fused terms](fused-terms.md) | Current |
| [Clustered errors without moving clusters](sandwich.md) | Current |

## Selection and review

| Decision | State |
|---|---|
| [Term tests, cross-validation and penalty paths](selection.md) | Current |
| [Errors and tests of the model that is filed](term-tests.md) | Current |
| [Review: the dense check, evaluation without sorting, and offline verification](review.md) | Current |
| [The report: effects from the design, and charts in percentages](report.md) | Current |
| [Intervals of actual against expected, and the AUC](ratio-intervals.md) | Current |
| [Impact analysis](impact-analysis.md) | Current |
| [Attachments: tables, graphs and fits by digest](attachments.md) | Current |
| [One query for two databases, and a workbook with a bound](export.md) | Current |
| [One price through every route, or none](one-price.md) | Current |
| [The commit protocol of scoring in place](scoring-in-place.md) | Current |
| [The average level of a factor with credibility](average-level.md) | Current |
| [Declared roles of a pure premium](declared-premium-roles.md) | Current |
| [Which frame a result is of](frame-identity.md) | Current |
| [One pass for profiles, and one for totals by group](profile-and-group-passes.md) | Current |
| [What a pure premium compares](pure-premium.md) | Current, except that [Declared roles of a pure premium](declared-premium-roles.md) replaces the inferred roles and the check for leaks |

## Workers

| Decision | State |
|---|---|
| [The contract of a pass](pass-contract.md) | Current |
| [The gradient and Hessian pass](kernel.md) | Current for rows outside segments |
| [The fused kernel over segments](fused-kernel.md) | Current, except for what the next entry changes |
| [Where a fast path repeats the plain one](fast-paths.md) | Current |
| [Measuring dense workers](dense-workers.md) | Current |
| [Where the time goes at full size](where-time-goes.md) | Current, except that [hedges](hedges.md) replace offers |
| [The run that was planned for 800 machines](eight-hundred-machines.md) | Current |
| [The night of 0.7.0 on 100 machines](night-on-100-machines.md) | Current |
| [A worker's memory on real machines](worker-memory-on-machines.md) | Current |
| [The time in which all workers wait](coordination-time.md) | Current |
| [Decoding Parquet](decoding.md) | Current |
| [The column cache and its memory](column-cache.md) | Current, except that [Fewer caches, and one store](derived-store.md) removes the reservation |
| [Columns on disk, and a commit that keeps its columns](columns-on-disk.md) | Superseded by [Fewer caches, and one store](derived-store.md), except for a commit that packs no segment |
| [Packed segments: their format and their builder](packed-segments.md) | Current |
| [The life of a segment in a worker](segment-lifecycle.md) | Current, except for what the next entry changes |
| [Segments beyond the cache, and a worker's peak memory](segment-memory.md) | Current |
| [One account for a worker's memory](worker-memory.md) | Current |
| [What a night costs a worker](night-cost.md) | Current, except for what the next entry changes |
| [The worker's part of a night](night-decoding.md) | Current |
| [The leader's time before a night's first task and after its last reply](night-coordination.md) | Current |
| [Fewer caches, and one store](derived-store.md) | Current |
| [Row layouts](row-layouts.md) | Superseded by [Packed segments](packed-segments.md) |
| [One decode for each fit, and one for concurrent fits](one-decode.md) | Current, except that [Binding and the pilot from segments](segment-pilot.md) replaces the stored samples and statistics |
| [What jobs share, and a partial score in place of a round](shared-work.md) | Current, except that [Binding and the pilot from segments](segment-pilot.md) replaces the joined samples |
| [Thousands of small files](small-files.md) | Current |
| [One LRU cache, one cache file format, one queue of idle work](caches.md) | Current |
| [Using all cores of a worker](cores.md) | Current |
| [Sharing a worker's cores and memory among jobs](priority.md) | Current, except that [Using all cores of a worker](cores.md) replaces the threads |
| [One supervisor and one channel for child processes](supervisor.md) | Current |
| [A worker's memory on wide files](worker-memory.md) | Current |
| [Compiling once per machine](compilation.md) | Current |

## Coordinators

| Decision | State |
|---|---|
| [The coordinator's design](coordinator.md) | Current |
| [Three exchanges for a loaded fit, and two for a night](three-exchanges.md) | Current |
| [Two exchanges for a large fit of segments](two-exchanges.md) | Current |
| [Moving cached rows to faster workers](assignment.md) | Current |
| [Blocks by integer index, and checkpoints](block-indices.md) | Current |
| [A plan that changes by its difference](incremental-plan.md) | Superseded by [Blocks by integer index, and checkpoints](block-indices.md) |
| [The order of jobs on a busy cluster](scheduling.md) | Current |
| [Probes, suspects and hedges](probes.md) | Current |
| [Busy clusters and slow machines](stragglers.md) | Current, except that [hedges](hedges.md) replace releases |
| [Brief absences, restarts and failovers on a busy cluster](restarts.md) | Current, except that [The life of a segment in a worker](segment-lifecycle.md) replaces the warm-up, and [Jobs that resume under a new leader](resumption.md) the restart of jobs |
| [Jobs that resume under a new leader](resumption.md) | Current |
| [A leader or a worker that is alive, but slow](slow-nodes.md) | Current |
| [Hedges instead of offers and takeovers](hedges.md) | Current. It replaces the offers of [where-time-goes.md](where-time-goes.md) |
| [A night while a worker is down or paused](absent-workers.md) | Current |
| [Equal jobs, the rank of a run, and results without a quorum](equal-jobs.md) | Current |
| [Relay processes](relays.md) | Current, except that [Wide replies](wide-replies.md) replaces the paused uploads, and lets relays add sums |
| [Wide replies](wide-replies.md) | Current |
| [The leader's cost for each message, scan and job](leader-messages.md) | Current |
| [A standby that is ready to lead, and a lease that long work cannot lose](standby.md) | Current |
| [The coordinator's time with 1,000 workers and 40,000 files](coordinator-speed.md) | Current |
| [One account for the leader's memory](leader-memory-account.md) | Current |
| [The leader's memory and stalls at 1.5 million files](leader-memory.md) | Current, except that [Blocks by integer index, and checkpoints](block-indices.md) replaces the containers |
| [How a client finds and follows the leader](client-failover.md) | Current |

## The store and operations

| Decision | State |
|---|---|
| [Five years of snapshots in 2 GiB](store-format.md) | Current |
| [Leadership, fencing and a full store](store-leadership.md) | Current |
| [An overload that outlasted a delay of etcd](etcd-overload.md) | Current |
| [A quorum of workers for each write](write-quorum.md) | Current |
| [Each request takes effect once](request-receipts.md) | Current |
| [Keeping all results](keeping-all-results.md) | Current |
| [Faults that no node can observe](unobservable-faults.md) | Current, except that [A quorum of workers for each write](write-quorum.md) replaces its two cases of an old store |
| [Format version 2](format-version-2.md) | Current |
| [Upgrading to format version 3, and damaged input](format-version-3.md) | Current |
| [The route table, limited tokens and reloads](token-limits.md) | Current |
| [The dashboard](dashboard.md) | Current |
| [Named tokens, roles and the audit log](access.md) | Current, except that [The route table, limited tokens and reloads](token-limits.md) replaces the lists of routes and the restart |
| [Monitoring, and the files that restore a worker](monitoring.md) | Current, except that [Commits of explicit deliveries](explicit-commits.md) replaces the settled blocks that it counts |
| [Running 800 workers on one machine](local-cluster.md) | Current |
| [Generating the same bytes on every machine, quickly](synthetic-data.md) | Current |
| [The start-up of a command](command-start-up.md) | Current, except that [Packages, names and two libraries](package-structure.md) replaces httptools |
| [Packages, names and two libraries](package-structure.md) | Current |
| [The manual's form, and its tested examples](manual.md) | Current |
| [Reported behaviour that stays](unchanged-defaults.md) | Current, except that [One declared type, and one conversion](declared-column-types.md) replaces its rule for `float32` arithmetic |
| [Zones, plans of copies, and draining](zones.md) | Current |

## Measurements and checks

These decide nothing, and hold for the release that they examined.

- [The known issues of 0.5.0](known-issues-0.5.0.md)
- [Upgrades of real clusters, and the package of 0.6.0](upgrades.md)
- [Thirty nights of real input](thirty-nights.md)
- [Checking the commit of deliveries](delivery-checks.md)
- [The history checker](history-checker.md)
- [The promises of 0.6.0, checked under faults](promise-check.md)
- [Faults found by reading the coordinator and the worker](coordinator-audit.md)
- [Conflicts among the promises of 0.6.0](promise-conflicts.md)
- [Review of the tests that changed for 0.5.0](changed-tests-0.5.0.md)
- [The fault tests that release 0.6.0 changed](changed-tests-0.6.0.md)
- [Existing tests whose expectations changed in 0.7.0](changed-tests-0.7.0.md)
- [Testers' scripts that release 0.7.0 outdates](outdated-scripts-0.7.0.md)
- [Failure scripts that release 0.6.0 outdates](outdated-scripts.md)
- [The measurements of each release](release-measurements.md)
- [Forty billion rows on 800 machines](full-size-run.md)
- [The main job against the baseline](baseline.md)
- [The peers' settings](peers.md)
- [The costs of a fit outside its passes](fixed-costs.md)
- [Cases that had become slower than in 0.3.0](regressions.md)
- [What the fixes of 0.5.0 cost](correctness-costs.md)

## Bugs

Each entry is one bug, with its cause and its fix. Many fixes of 0.5.0 or earlier refined an inference that a later decision has
replaced by a statement of the user.

| Area | Its fixes |
|---|---|
| [Commits](bugs/commits) | Mostly superseded by [Commits of explicit deliveries](explicit-commits.md) |
| [Delta tables](bugs/delta) | Mostly superseded by [The table resolver](table-resolver.md). Those of reading a log are current |
| [The nightly script](bugs/nights) | Mostly superseded by [Models, runs and held deliveries](models-and-runs.md) |
| [Repeated rows](bugs/repeated-rows) | Mostly superseded by [A recorded row identity](row-identity.md) |
| [Pure premiums](bugs/pure-premium) | Mostly superseded by [Declared roles of a pure premium](declared-premium-roles.md) |
| [Column types and time zones](bugs/column-types) | Current, except where [One declared type, and one conversion](declared-column-types.md) replaces them |
| [Formulas and periods](bugs/formulas) | Current, except where [Periods are declared](declared-periods.md) replaces them |
| [CSV files](bugs/csv) | Current, except where [Totals in CSV files](csv-totals.md) replaces them |
| [Scans and Parquet files](bugs/files) | Current, except where [The check for a forgotten commit, and hidden files](submission-check.md) replaces them |
| [Jobs and their faults](bugs/jobs) | Current, except where [The check for a forgotten commit, and hidden files](submission-check.md) replaces them |
| [Commands, access and monitoring](bugs/operations) | Current, except where [Commits of explicit deliveries](explicit-commits.md) replaces them |
| [Segments and the fused kernel](bugs/segments) | Current |
| [A worker's memory](bugs/memory) | Current |
| [The leader's memory](bugs/leader-memory) | Current |
| [Refits and their limits](bugs/refits) | Current, except where [Declared bounds, and the error of a young period](declared-bounds.md) replaces them |
| [Absent workers, hedges and lending](bugs/absences) | Current |
| [Estimation](bugs/estimation) | Current |
| [Reports, tables and comparisons](bugs/reviews) | Current |
| [The dashboard](bugs/dashboard) | Current |
| [Drains, vacuums, erasures and outputs](bugs/copies) | Current |
| [Prices, exports and combined models](bugs/prices) | Current |
| [The store](bugs/store) | Current |
| [Requests, keys and tokens](bugs/requests) | Current |
| [Tables and shared storage](bugs/tables) | Current |
| [Lists of several finds](bugs/mixed) | See [the known issues of 0.5.0](known-issues-0.5.0.md) |
