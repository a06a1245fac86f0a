# Review of the tests that changed for 0.5.0

This covers every existing test that changed between 2a96771 (0.4.0) and 9d1c1c2. No test file was deleted, and a file
that only gained tests is not listed. The reviewer wrote none of these changes, apart from the rows marked *own* and the
remedies after "Now". The second review, below, covers the rows marked *own*.
A verdict is by reading, unless its row gives a run.

No fault test has another limit or seed. The rows marked *fault* have another timing or workload.

| Test | Change | As strict? |
|---|---|---|
| `coordinator/test_commit_histories.py` | 400 histories, not 250, with the same seed. A repeated list of paths is refused during a silence | **It was weaker:** it accepted any status of a repeated commit. Now it requires `unchanged`, or `refused` in that case |
| `coordinator/test_commit.py`, the restored copy | A row count alone no longer drops the copy | **It was weaker:** the plain list of paths was gone. Now both of its outcomes are asserted |
| `datasets/test_hash_index.py` | It disabled the search for compactions with new inputs | **It was weaker:** a false pair from that search passed. Now it also runs with the search, and each further pair must be true |
| `programs/penalties/test_penalized_fits.py` | A quadratic replaces the monotonic cubic, whose reference was wrong | **It was weaker:** `test_monotonic_curves.py` allowed about 0.6 standard errors. Now it requires 0.01, and two rounds. The check of `drift_bound` showed a bug: a drift of 0.02 on 400,000 rows, with a bound of 10⁻⁶. No gamma or binomial cubic has a reference |
| `store/test_cluster_restore.py` (*fault*) | Two workers, not one | **It had lost a workload.** Now the store is lost with one worker and with two |
| `programs/inference/test_sandwich.py`, the reply's size | With 60 parameters, a reply may have 2²¹ values up to 2³⁰ rows; it had under 2¹⁸ from 2²² rows on | **No.** That is the cost of a smaller sketch error |
| `programs/inference/test_sandwich.py`, the others | Errors of 0.2% and 1%, not 0.7% and 3% | Stricter |
| `coordinator/test_faults.py`, `faulty_node.py`, `processes.py` (*fault*) | A replacement worker imports its code before the pause | Yes. The pause of 4.5 s and the limit of 15 s are unchanged. The silence no longer includes the imports, which took up to 22 s |
| `store/test_etcd_faults.py` (*fault*) | It waits until the lease's guard has started | Yes. The stall is still 4 s. It no longer requires a start within 3 s, which is no promise |
| `end_to_end/delta/test_delta_tables.py`, `test_worker_replacement.py`, `placement/test_missing_files.py` (*fault*) | The commit during a silence lists hashes, not the parent's row count | Yes. The manual now asks for that, and the faults and assertions are unchanged |
| `end_to_end/operations/test_alerts.py` (*fault*) | The alert lasts 90 minutes after two failovers, and ends at 120. A coordinator without workers needs `store confirm` | Yes, with more assertions |
| `coordinator/test_commit.py`, the other five | They assert a refusal where a commit dropped a block without evidence, and then follow the remedy | Yes. They had asserted the bugs |
| `coordinator/test_commit_remedies.py` | The offered count is that after `--remove`. Two new codes are exempt | Yes. `test_commit_evidence.py` follows the remedies of those two |
| `coordinator/test_incremental_lists.py` | The unlisted file is later than the listed ones | Yes. `test_commit_evidence.py` has the earlier one |
| `compatibility/test_column_types.py`, `test_stores.py` | The setup adds `--remove`, or states its result for format 1 too | Yes, but format 1 no longer has a first commit without options. Without the statement, 6 cases fail with `omitted_files`, for a tombstone that the setup has just copied |
| `support/full_comparison.py` | It has the new tolerance for 0.1% of duplicates | Yes. As before, it mirrors the rules and cannot find a wrong one |
| `end_to_end/operations/test_local_cluster.py`, `test_refit_commands.py`, `programs/refit/test_limits.py`, `test_estimated_shape.py` | They asserted an open etcd, a lapsed limit and a leaked shape. A limit costs one more exchange | Yes. Each asserts the new behaviour exactly |
| `end_to_end/operations/test_sketch_key.py` | One more file may have the key | Yes. It is the authority's record of the key |
| `model/test_levels.py`, `results/test_scoring.py` | Another Unicode form is no longer refused. A damaged page is exit 3 | Yes. `test_text_labels.py` requires that form's price |
| `blocks/decoding/test_decoding.py`, `test_stored_columns.py`, `model/test_conversions.py` | Long decimals are exact text, and stay in the cache | Yes. The values and counts are exact |
| `blocks/test_split.py` | The pieces are not under another value of their partition | Yes. `test_piece_partitions.py` has that case |
| `programs/newton/test_zero_rows.py` | A row without exposure and with an unknown label is filtered | Yes. The sums are compared as before |
| `programs/pilot/test_sparse_samples.py`, `test_likelihood.py`, `history/test_checks.py` (`omit_read_block`) | A bound on each sample, two more powers, and an edit without a timing | Yes, or stricter |
| `client/test_transport.py`, `coordinator/access/test_roles.py`, `test_core.py`, `test_jobs.py`, `test_replica_checks.py`, `datasets/test_schemas.py`, `end_to_end/operations/test_deployment.py`, `programs/newton/test_certificate.py`, `test_row_layouts.py`, `store/test_repository.py`, `test_documentation.py` | New interfaces, format 4, an option of rsync, or a wait for a port | Yes |
| `history/`, `check_finished_deliveries` (*own*) | A fault excuses only the codes that it can cause, and only its own worker's silence. A refit's commit ends when the job has a snapshot, which the producer polls | Stricter. It detects three edits that the former check passes |
| `history/`, `check_required_refusals` (*own*) | A listed silence excuses no worker that contributed without a fault | Stricter, by one such edit |
| `history/`, `check_read_blocks` (*own*) | A recent refit excuses only its own blocks, and a fit only the basis that it prepares | Stricter, by two edits. A new block need not be read if a job of the model ended over 2 s earlier: idle work also covers later files, as `test_preparation.py` shows |
| `history/`, the producers (*own*, *fault*) | The Python client adds a refit's parent itself. The commit that adds `_batch` declares it. The exchange `new_parts` must cover the new rows | Yes. The manual asks for each |
| `history/nightly/test_checks.py` (*own*) | The setup, which has no faults, has 180 s for each delivery, not for all | The assertions are unchanged. It took 102 s, since each fit of removed files now waits 15 s |
| `coordinator/core/test_planner.py`, `worker/test_preparation.py` (*own*) | Briefly absent owners, and a refit with a next basis | Stricter. They fail if an absent owner stays for 0 s or 28.5 s, or if that refit prepares no replicas |

## Second review

Another reviewer, who wrote none of these changes, read the rows marked *own* and the test changes from 9d1c1c2 to c0c65b7.
No test was deleted, and no fault test has another limit or seed. The remedies after "Now" are this reviewer's.

| Test marked *own* | As strict? |
|---|---|
| `history/`, `check_finished_deliveries` | Stricter. It newly accepts `stale_parent` together with `comparison_failed`, but only where each has its own cause |
| `history/`, `check_required_refusals` | Stricter |
| `history/`, `check_read_blocks` | Stricter for blocks and bases, and **looser in time:** the 2 s now start when the server ends the job, not when a client sees that. Idle work starts then too, so the former rule could fail a correct run |
| `history/`, the producers (*fault*) | Yes, but **the workload differs:** besides the options above, a producer polls its refit every 20 ms until the commit ends. The faults, their schedule and the random draws are unchanged |
| `history/nightly/test_checks.py` | **Not in time:** the setup has no total limit. It has no faults, and a hung delivery still fails after 180 s. The former limit would fail now and then under load, so this stays |
| `coordinator/core/test_planner.py` | Stricter. The former cases keep their seeds, draws and 30 s, and now also assert that no absent worker owns rows |
| `worker/test_preparation.py`, `end_to_end/caches/test_stored_sums.py` | Yes. The first only gained a test, and the second is as in 0.4.0 |

| Test changed after 9d1c1c2 | Change | As strict? |
|---|---|---|
| `store/test_cluster_restore.py`, the cold start (*fault*) | The remaining worker restarts too | **No: the fault changed with the rule.** The former sequence now asserts that the store is served. Now an expected failure shows the cost, an old store that a running worker confirms. It passes if that worker's pause lasts 31 s longer |
| `results/test_effects.py` | It skips the rows without an exposure. An axis has all of its series | **It was weaker:** a table without any exposure passed. Now their sum must be the total |
| `end_to_end/operations/test_worker_replacement.py`, the Delta table | It repeats a failed rsync for the linked directory | **It was weaker:** the first command could fail entirely. Now it must copy a file outside the link (run with rsync 3.4.4 and 3.5.0) |
| `coordinator/test_incremental_lists.py` | With one replica, a list during a silence needs the row count | **It had lost a case:** a list alone that commits during a silence. Now a test with two replicas has it |
| `end_to_end/jobs/test_command_imports.py` | `refit` may import `xxhash` and `packed_map` | **No.** That is the cost of the checksum. The other commands and modules are as before |
| `coordinator/test_commit.py`, `test_commit_evidence.py`, `datasets/test_partition_spellings.py`, `end_to_end/refits/test_refit_commands.py` | They assert a refusal or an error where they asserted a bug | Yes. Each still has its accepted case or its former assertion |
| `programs/refit/test_delivery_parts.py` | The fourth night has 9,000 rows, not 3,000 | Stricter. The third night still passes at the former size |
| `programs/penalties/test_monotonic_curves.py`, `test_refit_changes.py`, `blocks/metadata/test_writer_metadata.py`, `test_documentation.py` | An expected failure passes, more cases, or fewer exempt options | Stricter |
| `results/test_page.py`, `test_row_overlap.py`, `notebook/test_frame_identity.py`, `end_to_end/review/test_review_commands.py`, `test_refit_commands.py` | They drop the checksum of a result that they edit | Yes. The checksum would hide the check under test |
| `results/test_refit_section.py`, `programs/refit/test_periods.py` | The comparison is of consecutive fits. The severity has weights | Yes. The assertions are unchanged |
| `support/relativities.py` | It takes derived axes from the product's `derive_columns` | Yes. The tables must still give the prediction |
| `coordinator/access/test_roles.py`, `test_job_isolation.py`, `end_to_end/nights/test_nightly_script.py` | A stub or a helper has another parameter | Yes |
| `coordinator/test_scanned_commits.py`, `_temp_band` | It is a strict expected failure | **No:** [its fix was undone](bugs/files/partition-with-temporary-prefix.md), and the README lists the bug. The assertions are unchanged |

## Third review

A third reviewer, who wrote none of these changes, read the test changes from c0c65b7 to 72d17da, and ran the former
versions of the rewritten tests on df90e2b. No fault test with real processes has another limit, timing, workload or seed.
The files that are not listed only gained cases, lost an `xfail` mark or were renamed.

| Test | Change | As strict? |
|---|---|---|
| `coordinator/test_commit_evidence.py`, the rewritten part | The part has a later modification time | **No: the former input is still refused.** The fix covers a part that is written again, not one that is moved or linked. Another test requires that refusal |
| `coordinator/test_delta_histories.py`, seed 4837 | The model dates a file that a `RESTORE` adds again | **The model changed with the fix:** the seed fails with the former model. `test_delta_change_times.py` shows the new time on a real table. Seed 5201 passes with both |
| `coordinator/jobs/test_repeated_requests.py`, `test_scanned_commits.py` (`_temp_band`) | They expect `ConflictError` and `temporary_files`, not the first refusal and `hidden_partitions` | Yes: nothing commits either way. Both fail on 0fe5d65 |
| `end_to_end/test_open_variants.py` | Three tests moved | **They had lost cases:** the `WORKER:PATH` list, and the real cluster for a severity per month and a month in a middle directory. Now all three are back |
| `programs/penalties/test_monotonic_curves.py`, `test_rounding.py` | References and more cases | **Each had lost a case:** `df=5`, and detected nesting at the weight 20,000. Now both are back |
| `end_to_end/test_delta_copies.py` | No `xfail` marks | Yes, but three tests passed on any refusal. Now each also commits the finished copy, and two name the refusal |
| `coordinator/core/test_machine.py`, the paused worker (*fault*) | The worker keeps its file for a second scan | Stricter. The former test passes too |
| `end_to_end/test_second_model_night.py`, `test_pure_premium_checks.py` | Rewritten, with more cases | Stricter. The former tests pass too |
| `compatibility/test_legacy_columns.py`, `test_legacy_schemas.py` | They use `fit` and a binding | Yes. The former tests still fail, since their helpers bypass the fixes. The new ones fail on 0fe5d65 for the same causes |
| `compatibility/test_legacy_bands.py` | Another term is refused | Yes. It had asserted a false refusal |
| `programs/inference/test_sandwich.py` | A regression replaces a projection | Yes, with the same limits. Only the former control fails, since the clusters' directions now overlap |
| `worker/test_memory_limits.py`, `test_documentation.py` | A wider expected failure, and three more options of rsync | Yes |

**`end_to_end/operations/test_returning_workers.py`** has the waits of its [four scripts](outdated-scripts.md), and allows a drift of 0.01,
not 0.1. Its first test has no key, and passes `--remove`. It had not checked w2's correction after the repair of w1; now it does.
On 0.4.0, without the steps that this release lacks, three tests fail with their scripts' refusals. The fourth is a control, and passes.

**The tests of 8029afe** fail on its parent: 14 cases, by a wrong value, a false refusal or a missing one.
`test_legacy_bands.py` needs a stub and a former name there.

## Fourth review

A fourth reviewer, who wrote none of these changes, read the test changes from 72d17da to 8d79a75. One fault test has
another timing and limit. The files that are not listed only gained cases or lost an `xfail` mark.

| Test | Change | As strict? |
|---|---|---|
| `worker/test_pool.py`, one kill per exchange (*fault*) | The kill waits for the child's start and 50 ms. The limit of three ends holds only with the growth threshold patched to 0 | **No: the fault and the limit changed with the rule.** It had asserted that unrelated kills fail a job. A progressing job that ends a child without memory growth now has no limit. The former timing is back as a case, in which the job must survive, and `test_fault_isolation.py` now tests the real threshold |
| `coordinator/core/test_machine.py`, the paused worker (*fault*) | It is an expected failure again, since its fix was undone | **It had lost a case:** an earlier file refuses the job. Now that is back, and passes |
| `datasets/test_schemas.py`, INT96 | A delivery without a zone leaves the committed zone | Yes. It had asserted the lost zone. `model/test_conversions.py` requires that such values do not convert |
| `programs/review/test_pure_premium.py`, prior weights of single claims | It expects a refusal | **No: correct input is now refused.** That is the cost of [a fix](bugs/pure-premium/claim-indicator.md). Two other spellings must give the former total |
| `end_to_end/test_commit_rules.py`, `temp-dir` | The temporary file has the current modification time | Yes for rsync 3.4.4, which in a run cleared the time only of a file that `--partial` keeps. The former input is refused, and is an expected failure in `test_delivery_order.py` |
| `end_to_end/commits/test_repeated_rows.py`, the similar label | It needs a row count | **No: its fix was narrowed.** Now the former commit is an expected failure |
| `blocks/delta/test_delta_tables.py` | It compares ids without the entries of unconverted files | Yes. No entry may be live |

**The worker tests of 83068b3** fail on 6a53287 only for missing names. Without the patch of the threshold, their cases
without growth fail on their assertions, and those with growth pass. The test of priorities needs a new attribute; a
second one now uses only `run_job_task`, and times out on 6a53287.

Each expected failure that this review added was run without its mark, and fails with its bug's symptom.

## Fifth review

An independent reviewer (a model), who wrote none of these changes, read the test changes of each commit from 8d79a75 to
c8cc60b. No fault test or generator has another limit, or lost a seed. The tests that are not listed only gained cases or
assertions, lost an `xfail` mark or moved. The tests after "Now" are the reviewer's own.

| Test | Change | As strict? |
|---|---|---|
| `store/test_cluster_restore.py`, the worker that missed a write (*fault*) | Its setup runs `store confirm` | **It was weaker:** it passes with the pause detector disabled, as does the long pause. Now a short pause on etcd fails without the detector |
| The same file, three restarts with one of two workers (*fault*) | They use etcd, not SQLite | **No: SQLite now waits for a majority.** Now the two former restarts that served are expected failures |
| `end_to_end/jobs/test_jobs_during_node_faults.py`, the wide fit (*fault*) | 2 million rows and 1,970 levels, not 8 million and 1,500 | Yes, for its bug: it fails on 37ff9a8 with "the worker ended 3 times" |
| `end_to_end/test_commit_rules.py`, the stopped worker (*fault*) | The file is written after the kill, so no scan sees it | Yes. The former test passes too |
| `coordinator/test_delivery_order.py`, the backfill and the backlog | The deliveries have unequal sizes | **No: with equal sizes, the correct order is now refused.** Now those cases are expected failures, and the wrong order of the backfill must be refused |
| `end_to_end/test_second_model_night.py`, the timely reinstatement | It is refused until it has `--parent` | **No: correct input is now refused.** Now the former case is an expected failure |
| The same file, the rewrite within a removed glob | It is an expected failure | **No.** The assertions are unchanged, and the README lists the refusal |
| `end_to_end/test_refit_and_premium_variants.py`, the annual rate | An expected failure became a test that requires the refusal | **No: the false refusal is still open.** Now the expected failure is back |
| `programs/refit/test_periods.py` | A generator replaces two cases, and three more formats may be refused | **It was weaker.** Now the two cases and the former oracle are back, and pass |
| The same file, two other tests | Two full dates have an order. A window has 12 months, not 11 | Yes. The former window passes too |
| `programs/test_pure_premium_frames.py`, `model/test_exact_numbers.py`, `coordinator/test_scanned_commits.py` | They require a refusal | Yes. They had accepted a leak, the fallback for a fitted `float32` level, and a deleted file |
| `compatibility/test_legacy_bands.py`, `coordinator/test_delta_conversions.py` | A narrower input is refused | Yes. They had asserted false refusals |
| `tabular/test_csv_totals.py`, `programs/review/test_pure_premium.py` (unpaid claims) | They replace end-to-end tests, with other rows | Yes. The former tests pass too |
| `storage/test_arrival_times.py`, `test_writer_metadata.py` | They compare new fields | Yes. `test_delivery_order.py` checks the commit of a returned directory |
| `support/delta_histories.py` | More operations, and the new fields of a table version | Yes. The former histories draw the same random numbers |
| `end_to_end/operations/test_sketch_key.py` | It lists the files again if one is renamed before it is read | Yes. It still searches every file |
| `end_to_end/test_commit_rules.py`, the label that extends a corrected partition | Its last commit has a row count | **No: correct input is now refused without one.** Now the former commit is an expected failure |
| The same file, the stopped worker's marker | It is skipped without birth times; it was an expected failure | Stricter. But the skip asks the product's `read_birth_time`, so a defect there would skip the case |
| `coordinator/test_delta_conversions.py`, the silent empty shard | It is an expected failure | **No.** The assertions are unchanged, and the README lists the refusal |
| `coordinator/test_delta_histories.py`, seed 920 | It is an expected failure | Yes. It is a new case at the default scale, and the README lists the refusal |

The case of `test_delivery_parts.py` whose fix had been undone has lost its `xfail` mark again. Each
expected failure that this review added was run without its mark, and fails with its refusal.

## After c8cc60b

The independent testers (models) of each fix judged these by reading.

| Test | Change | As strict? |
|---|---|---|
| `test_delayed_unchanged_delivery_omits_a_later_correction[True]`, and two tests of a converted Delta subset | They are expected failures, since their fixes were undone | **No.** The README lists them |
| `partition_csv` in `end_to_end/test_zone_changes_and_subtotals.py` | Its callers assert the exit code | Yes. It had required 0, so the test of a refusal could not pass |
| `test_a_commit_spares_the_first_fit_a_decode` | A gamma fit decodes once; a Gaussian case is new | As exact, but it promises less. The changelog has the cost |
| Four tests of new Delta shards and pieces | They require a refusal, and then commit with a row count | Yes, but their correct input now needs a stated result |
| `test_removed_local_path_is_unrelated_to_another_workers_file[a]` | It committed the plain worker first | **It was weaker.** Now it requires the refusal, and then commits with a row count |
| `test_legacy_refit_shifts_all_files_or_none` | Its replacement requires a refusal | Yes. It had asserted a shifted refit |
| `test_legacy_refit_keeps_instants_if_spark_replaces_every_file` | An expected failure became a test that requires the refusal | **No.** Now `test_open_zones.py` has an expected failure for that refusal |
| `test_unused_results_do_not_evict_those_of_a_refit` | Both counts rose by 48, like the limit | Yes. Both versions catch the same five mutants |

Nobody has reviewed one change: `test_levels_cache.py` expects no cached reply for another `missing` label, on which
`claim_hash_sums` depends, and a cached one for the same label.
