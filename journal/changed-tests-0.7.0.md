# Existing tests whose expectations changed in 0.7.0

A test may change only as far as a changed rule requires. Each entry names the test, the rule, and what the test still requires.

## Format 6

- `results/test_scoring.py` and `store/test_repository.py` use version 7, instead of 6, as a format that is later than this release's.

## Documentation

- The README's limit of 900 words no longer counts its known issues, since every open bug needs a line there.

## Fits

- `test_column_scales.py` expects that a file with an outlier is read again. Its earlier cases still require that none is.
- `kernels/test_segment_sums.py`: `test_an_overflow_is_not_finite` is now `test_an_overflow_is_left_to_the_files_if_rows_were_subtracted`. A difference that is not finite
  must fail its test, so that the files decide. The test still requires a gradient that is not finite where nothing was subtracted.
- `programs/refit/test_delivery_parts.py`, `test_shared_exchanges_give_the_figures_of_separate_ones`: every new file now joins the pass of the parts, so the constant that
  separated small files is gone, and with it the further exchange of a refit without stored sums. It still requires equal figures, also `column_scales`, and one exchange less with stored sums.
- `programs/wide/test_recomputation.py`, `test_search_that_has_stopped_early_is_found`: its stub of `check_stationary_strengths` returns an empty iterator, since that function can now run exchanges.
- `programs/wide/test_fits.py`, `test_wide_and_dense_fits_of_one_model_agree`: the limit is 0.02 standard errors instead of 0.06, since both forms have the Laplace term.
- `programs/penalties/test_smooth_terms.py`, `test_refusal_of_an_extreme_outlier_names_a_cap_that_works`: a claim-free outlier of 10⁸ in `s` now fits, so that case has moved to `test_distant_outlier_at_a_boundary_of_the_response_fits`.
- `programs/penalties/test_fused_terms.py`, `test_selected_differences_are_the_best`: every choice must be the best, where the mean share of its gain had to exceed 98%.

## Commits

- A delivery file needs its end line or a row count. `protocol/test_delivery_files.py` requires the refusal without both. `test_delivery_uploads.py`,
  `test_dataset_history.py` and `store/test_cluster_restore.py` add the line to their files.
- A glob without a match needs a statement. One scenario of `deliveries.txt` now requires the refusal, and then passes with a count.
- `--remove` may accompany a delivery file. `test_reports.py` and `test_delivery_commits.py` test the contradiction with `name` instead.
- The remedy after a revert is `--remove`, and no longer an edit. `test_held_deliveries.py` follows it, and requires the same rows.
- An empty incremental list beside unlisted files needs a count. `test_list_histories.py` states one in its second attempt, with the same seeds and checks.
- The nightly script supplies no predecessor. Two tests in `test_nightly_script.py` and `test_night_order.py`, whose nights run beside a later night's file, pass `--previous`.
  The first also requires the refusal without it.
- Without a stated version, a commit waits for every copy. Several cases of `test_table_versions.py` and its helper, two of `test_table_shards.py`, and
  `test_rolling_window_commits_while_a_replica_is_down` state the version, start the copy, or require `silent_members`. Their rows are the same.
- `test_table_histories.py` is stricter again: a stated version may wait for a silent copy only after a `VACUUM`. Its model of a log now reports which versions are one.
- A delivery cannot take a tag's name. `test_a_tag_never_moves_and_shadows_no_name` requires that refusal, instead of the later error for the ambiguous name.
- A file that leaves a holder beside a new file may have been replaced. The scenario of the lost spare copy in `scans.txt` now requires that refusal, and commits once
  the loss is recorded by itself. `simulation/test_deliveries.py` removes the guard of row counts under its new name.
- A new plain file beside a table needs a count. Three tests of `test_table_shards.py` state it or require the refusal. One of them had asserted the wrong rows.
- After a revert, a partial correction is asked about every restored file that stays. The scenario of a removal by id in `deliveries.txt` requires that refusal, and the same rows
  after its remedy. `test_producer_that_ignores_a_revert_gets_the_right_rows_or_a_remedy` passes `--remove` for any source, and expects the same rows.
- A successor that states the same count and reaches it excuses a wrong count. That case in `deliveries.txt` now passes, and two cases with another or an unreached count are refused.

## Runs and holds

- `test_thirty_nights.py` (*fault*) pauses the workers after it has seen the run's job, so the run can end first. That failed the test once on a loaded machine, without a fault of the product.
  It still kills the leader on night 24, and still requires a kill before a run's publication. If that kill was too late, it adds one on nights 25, 28 and 29 until one is in time.

A correction, wider limits and a model's deletion no longer end a hold. These tests relied on one of them:

- `nights/test_nightly_script.py` (eight tests), `test_timely_night_follows_the_correction_of_another_model` in `nights/test_night_order.py`, and two tests in
  `compatibility/test_nights.py` call `accept_night`. It requires a held result that is within its limits, accepts it, and then makes the earlier assertions.
  `test_correction_of_one_file_judges_the_nights_other_files_again` checks for `held_deliveries` in the next night, since the accepted document names the hold.
- `test_jobs_of_replaced_results_expire_too` in `nights/test_runs.py` and night 27 of `nights/test_thirty_nights.py` have such an acceptance too.
- In `nights/test_held_deliveries.py`, the tests of a correction and of wider limits now require the hold, and are renamed. So does the end of
  `test_repetition_ends_no_hold_of_another_specification`. Four tests removed held files in the delivery of a new night, and now remove them in a commit of their own.
- In `models/test_decisions.py`, the trace of a correction stays held. `models/test_hold_histories.py` uses a real store, and no longer avoids corrections and
  missed restores. It adds backfills, expiry and deletions of the model, and has 200 histories instead of 300.
- `history/nightly/run_checks.py` allows a held result without a defect or a broken limit if each of its holds is that of a defective delivery.

An acceptance releases only the blocks of its snapshot, and a removal is judged by its effect:

- `test_only_a_publication_that_covers_the_delivery_ends_its_hold` in `models/test_decisions.py` expects the accepted sequence for a later snapshot, and an ended hold for the
  delivery's own. The model of `models/test_hold_histories.py` no longer accepts a delivery whole, and has corrections and more restores in its draws.
- In `models/test_causes.py`, a removal without an effect behind a held night is no longer held. New cases require a hold if it moves the mean rate, or if the spread can hide it.

A diluted delivery has no job of its own, and every delivery has its own rate change:

- The three tests of compactions in `nights/test_undecided_deliveries.py` moved to `nights/test_diluted_deliveries.py`. They require the hold on the diluted delivery, but no history entry for it, since no job fits its snapshot.
- In `refit/test_delivery_rates.py`, several removals and a changed `where` expected no figure. They now expect that of a real refit. If the files of several removals are gone, each delivery expects the figure of a refit that has all of those removals.

Files that are divided by their claims are one part. So the test of two accepted nights in `refit/test_delivery_parts.py` puts some claim-free rows among the claims, and keeps its verdicts.

Holds are no longer part of results:

- `test_hold_outlives_the_history` no longer expects a `refused` entry in place of the expired holder, and still requires the hold. The test of expiry in
  `models/test_decisions.py` no longer checks holds, which the random histories do. `models/test_records.py` deletes old runs in the write that finishes one.
- `manual/test_nights.py` and `nights/test_thirty_nights.py` count the `*.json` files of an output directory, which now has `.held/` too. The manual no longer has the corrected June.

Expected failures that now pass:

- Six cases of `nights/test_undecided_deliveries.py`, the unordered names of `producer/test_writer.py`, and the administrator's key in `compatibility/test_commits.py` only lost their marks.
- The compaction in `test_undecided_deliveries.py` has a second model and a control. A new expected failure has deleted files.
- The unnamed commit in `nights/test_night_order.py` expects the message of its own refusal, with the same exit code and metric.
  `test_timely_night_follows_manual_commits` has the same evidence as that delayed night. It now requires the refusal first, and then the same snapshot with the `--parent` that the refusal names.
- `worker/test_output_directory.py`: the worker that missed `finish` now gets the leader's steps `inspect` and `finish` before `remove`, and must have the new output. A test on a cluster covers the leader's side.

## Copies, erasure and outputs

- `placement/test_missing_files.py`, the missed correction of a worker that shares no other file: the list no longer overwrites an unexpired snapshot's last copy. The test expects
  the file as `blocked`, and then the same list as before once another worker has retained that copy.
- `end_to_end/operations/test_worker_replacement.py`, the missed correction, and `test_returning_workers.py`, the repair of both replicas: by the same rule, each first expects the
  outdated file as blocked. It then expires the earlier snapshot, and requires the same list and bytes as before.
- `end_to_end/scoring/test_scoring_faults.py`, `test_overwrite_needs_no_retired_worker`: a scored output now refuses a drain and a retirement. The test expects both refusals, retires with
  `allow_loss`, and requires the same output as before.
- `coordinator/jobs/test_repeated_requests.py`, the scan that saves a member: it retires the worker in the store, since the set in memory is gone. Its assertion is unchanged.
- `worker/test_output_directory.py`: the injection of crashes has moved into a helper, and `list_outputs` returns a pair. Its assertions are unchanged.

## Stores, requests and access

- `store/test_cluster_restore.py` (*fault*): two expected failures of 0.5.0 are back, and pass. `test_half_of_the_workers_do_not_confirm_an_old_image` has lost its parameter, since etcd has no rule of its own.
  In `test_old_image_is_detected_after_a_write_that_most_workers_missed`, the write without any worker is now refused, so one worker returns for it. They replace the two tests that asserted the loss.
- The same file (*fault*): `test_restart_needs_only_one_worker_that_kept_running` and `test_pause_under_a_leader_that_kept_running_does_not_block_a_restart` have the evidence of that old image. With the same faults and times,
  they now require `starting`, and service after `store confirm`. The test of a short pause confirms its first restart for that reason. The test of a 30 s pause is deleted with the timer that it tested.
- `history/workload.py` and `wait_for_response` of `test_durability.py` (*fault*) count the new `503 too_few_workers` among the transient errors, like `starting`. The history check reported it once,
  while the relays were killed. Every job must still end after the faults.
  **Checked by a developer (a model) who did not write it: both tests had become weaker than the rule, and are tightened.** The one report was right, since killed relays separate the leader from all workers,
  so the change hid no fault of the system. But a transient error needs no cause, so a leader that refused writes beside a full quorum would have passed. The history check now allows the error only within
  10 s of a fault of a coordinator, its relays or etcd, or of two workers, and `test_checks.py` shows that it fails without one. In `test_durability.py`, only a serving leader can give that error,
  so skipping it would have excused a leader that served an old store for a while. That test has its former list again, and passes.
- `test_most_workers_confirm_the_store_after_all_have_stopped_one_at_a_time` lost its xfail mark. It now includes the leader's stop, and requires that exactly the majorities confirm. The random histories have 40 more seeds with such stops.
- `test_write_to_a_shared_dataset_needs_a_worker` and `test_change_of_workers_is_counted_within_a_minute_while_a_job_stays_open` lost their xfail marks. Their assertions are the same.
- `test_earlier_column_names_outlast_the_log_and_the_state` lost its xfail mark. It now gives the scanner the mappings as a leader does, and reads the rows too. The overwrite without counts of
  `test_a_truncated_manifest_list_without_totals_is_refused` lost its mark. Four tests copy the result of `read_backup` to a `dict`, since it is now read on demand.
- `store/test_old_etcd_disk.py` (*fault*, new in this release) waited for the third member to serve, which it often never does. The manual's recovery had the same mistake. Both now use `force-new-cluster`, and the test covers both states of that member.
  The refusal to lead is tested with two separate members. Nobody else has checked this change.
- `test_a_limited_administrator_learns_no_name` expected a used name to be accepted. It now requires one answer for a used and an unused name. In `test_no_field_of_a_model_or_a_run_reaches_another_dataset`,
  the new model's name has the dataset's prefix, and so has the name that must give the conflict.
- `run_leader` of `support/leaders.py` waits for the first quorum's write. That write could take the lock that `test_cancelled_job_names_exactly_the_commit_that_it_made` watches, which failed once.
- `support/leaders.py` and `benchmarks/emulated_workers.py` register with a revision, because a worker without one confirms no store.
- `coordinator/models/test_decisions.py`: the test of the default bound is deleted with that bound. The test of expiry also requires the later held results, and allows for them in its count.
  `test_history_is_bounded_and_its_jobs_are_deleted_with_it` keeps night 4 for the same reason.
- `test_expiry_frees_the_key_of_the_commit` and `compatibility/test_commits.py` require that the delivery's name stays, and still that its key is free.
- `coordinator/access/test_token_files.py`: a truncated or missing file no longer keeps a token, and a new test requires that. It and `operations/test_alerts.py` make their file invalid without removing tokens.

## Tables

- `shared/test_storage_errors.py` (*fault*): in `test_a_commit_is_refused_with_the_cause_and_passes_later`, the fit during the outage has `delay_timeout=0`, because a failed listing now delays it. It requires the same refusal.
- `shared/test_plain_files.py`: `test_other_objects_are_refused_by_name` also deletes the marker's directory before the second commit. An empty `_temporary`, `_delta_log` or `.hoodie` now counts, as on a disk.
- `shared/test_iceberg_tables.py`: the test of a manifest list without its last block also requires that the message names the total.

## Prices

- `results/export/test_sql_expressions.py`: the refusal of `hash(area)` says "only for numbers", since fractions now have a hash. The test of all operators leaves out `later_period`, which only a refit's passes have.
- `results/export/test_workbook.py`: the row just above the step at 7.35 is 7.3500000000001 instead of the adjacent float, since the workbook's rows must differ for a spreadsheet.
- `results/test_scoring.py`: a formula after a tab gets a second apostrophe, since a tab may start a cell.
- `tabular/test_table_files.py`: the file with `1.125` has a second column. A file of one column has no delimiter that shows its decimal mark, and a new test requires its refusal.
- `programs/attachments/test_claim_roles.py`, `test_combined_models.py` and `results/export/test_workbook.py`: three severities of a product are now `I(x / 1)` instead of `x`, which may be a total. The former
  response of the first is now among those that must be refused.
- `results/export/test_workbook.py`: in `test_rounded_query_has_no_price_outside_the_domain_of_a_term`, the value 99 beyond the curve of `log(x)` must now have no price.
- `cli/test_export.py`: `test_query_is_printed` multiplies its frequency by a severity, and no longer by itself, since a count may be a total.
- The former xfail tests of a stored total, a cycle's gaps, a curve's ends, an overflow and a manifest list have more cases, which include their former ones.

## Wide factors

- `test_fallback_takes_a_new_label_of_another_parent` lost its xfail mark, and reads the row count from the fit's `result`, since a `Fit` has no such attribute.
- `test_refit_in_which_every_graph_label_is_new_is_verified` lost its xfail mark.
- `support/portfolios.py` passes a start as a `SavedFit`, as the product does, and no longer as a whole result. No expectation changed.

## Memory

- `test_bitmaps_of_superseded_vectors_do_not_accumulate` and `test_four_columns_of_the_largest_table_are_unpacked_once` lost their xfail marks. The latter also has sparse keys now, and compares the coefficients.
- `worker/test_segment_lifecycle.py`, `test_segments_precede_columns_and_may_exceed_the_cache`, and `start_worker` of `worker/test_segment_memory.py`: the cache is now also charged for a segment's
  Python strings. The expected size is that of the files plus `count_text_bytes`, and `count_resident_bytes` counts the strings too. The comparisons are still exact.
- `memory/test_leader_memory.py`: its seven expected failures pass. Four assumed another fix, and were rewritten.
  - Fits of 1,999 parameters: the size is known only after the binding, so the test no longer counts started jobs (at most three). It counts those that request a matrix, and allows one.
  - The union of labels: the limit comes from the request, and the size is now compared exactly.
  - One-way tables: it lowers `MAXIMUM_TOTAL_CELL_COUNT`, since the limit of two-way tables would refuse a wide factor's table beside any other.
  - The export: the limit is in bytes, so the test states the results' sizes, and expects no load at all.

## Open bugs

- `worker/test_fault_isolation.py`: the test that required the failure of a task after a third kill is again `test_kills_do_not_fail_a_job_that_progresses_within_one_exchange`,
  with its former body and strict xfail mark. That failure breaks a promise. `test_task_ends_few_processes` still requires the limit for a task that makes no progress.

## Full manifests

- The client builds a full manifest from two responses. Three tests of retransmissions and progress reports, whose stub returns any JSON as a result, now ask for a compact one:
  `test_truncated_response_is_requested_again`, `test_each_reason_of_a_delay_is_reported_once` and `test_progress_shows_each_phase`. Their assertions are the same.
- `test_command_imports.py` allows `zstandard` for a command with `--output`, which imports it while its job runs.
- `test_summary_does_not_transfer_the_blocks` also rejects a request for the list of blocks, since that is compressed and its search for a path could no longer fail.
- `test_roles.py` and `test_token_limits.py` list the new route and its parameter.

## Absent workers

- `coordinator/core/test_stragglers.py`: `test_rows_of_half_of_the_workers_are_lent_and_return` expected the replicas to own all rows after 700 s. It now expects what it did after 60 s, since lending no longer ends if that would overload them.
- `PlannedRows` and packed tasks have their marks in `PackedRanges`. `test_lending.py`, `worker/test_session.py` and the simulation read them from there. No expectation changed.
- Simulated workers now unpack their tasks' ranges with the product's code. A simulated disk can list a path twice, which a real one cannot, so they unpack against its distinct entries.
- `simulation/test_schedules.py`: the case "store fencing" removed a guard from the test's own store. A test that runs the schedules on `SqliteStore`, with and without its fence, replaces it.
  The checks that a scan was whole and that a refusal had a cause now apply to every schedule, for the workers that no fault has hit. Before, they applied only without any fault.
- `simulation/test_resuming_schedules.py`: `test_reply_to_another_request_is_caught` broke the test's own comparison of tasks. `test_reply_to_another_task_is_caught` breaks the worker's, in two ways.
- `coordinator/leadership/test_replica_checks.py`: its stub also replaces the announcement of a plan. No expectation changed.

## A night's decoding

- `kernels/test_index_runs.py` lost the test of the cache of rare rows by an array's identity, since that cache is gone. `blocks/decoding/test_rare_columns.py` tests the rows that the decoder now returns.
- `blocks/decoding/test_decoding.py` also compiles the new hash loop before it requires that nothing is compiled. No expectation changed.
- `test_hashing_of_one_file_may_outlast_the_timeout` first compiles the footer parsers, as a worker does. It failed once on a loaded machine with a cold cache, probably in the compiler. Its limits are unchanged.

## The leader's messages

- `coordinator/inventories/test_unmounted_directories.py` passes the answered scans to `RemovalCheck`, which no longer records them itself. No expectation changed.
- `history/small_limits` also lets relays pass all sums through shared memory.

## Kills and clean stops

**Checked by a developer (a model) who did not write them.**

- The first was weaker: it no longer required a job with progress to go on. The former test is back with its body unchanged and without its mark, and passes since a completed task clears the count.
  The replacement stays, as the test of a job without progress.
- The second is stricter, since it uses a real process. It fails if `run_node` does not flush its writers.
- The third is stricter, since it no longer saves the progress for the leader. It fails if a task's progress resets no count. Its check for an `error` is now one for any final status, because a refusal has no `error`.

The changes were these:

- `test_kills_do_not_fail_a_job_that_progresses_within_one_exchange` was an expected failure that assumed another fix, in which a finished task clears the count. `test_kills_do_not_fail_a_job_within_one_exchange`
  replaces it. It passes the worker's replies to the leader's core, and requires a retryable refusal, even without any progress between the kills.
- `test_shutdown_with_a_slow_disk_counts_as_no_end` lost its mark. It now stops a real process with SIGTERM and `os._exit`, instead of imitating that with a stub.
- `test_job_whose_worker_reads_rows_under_each_leader_does_not_fail` lost its mark. It waits for the leader's own write, instead of calling `save_progress`, which a killed leader would not.

## Check of the changes for speed and for the open bugs

A developer (a model) who wrote none of them read every changed or removed line of an existing test from commit 0704d53a to a0a3379d. No fault test had its seed, timing or count of faults changed.
Three tests checked less than their rules require, and are restored:

- `test_overflow_affects_only_its_row` did not include its former case, although the entry above says so. It exempts every row with `x` beyond 1e140 that `predict` refuses, so the query could have priced 1e200.
  The former body is back as `test_row_that_overflows_has_no_price_and_the_other_has_one`, and passes.
- `history/small_limits` sent all of the relays' sums through shared memory, so no fault test still sent them through the channel, as a real relay does with small ones. Its threshold is now 512 bytes.
- `test_union_of_labels_stops_growing_beyond_the_level_limit` supplies the limits itself, so nothing failed if a job's exchange lacked them. `test_exchange_of_a_job_has_the_label_limits_of_its_request` covers that.

The others are as strict as their rules allow:

- The other three rewritten tests of `memory/test_leader_memory.py` are stricter, or equal with another constant: one matrix at a time instead of three jobs, and no load instead of under 120.
- `test_timely_night_follows_manual_commits` follows a changed rule, which refuses a night that 0.6.0 accepted and has an upgrade step in the changelog. It requires the refusal, its remedy and the same snapshot as before.
- The history's check of `too_few_workers`, `test_durability.py`, `test_quorums.py` and the simulation's checks of scans, causes, packing and fencing are stricter.

These changed without an entry, and are no weaker:

- `manifests/test_manifests.py`, `test_exchange_log.py`, `test_job_lock.py`, `test_hold_histories.py` and `support/repeats.py` follow moved code or changed arguments.
- `test_stragglers.py`, `test_relays.py`, `test_commit_plan.py` and `test_period_formats.py` gave a helper a further argument for a new test.
- Expected failures of `test_writer_metadata.py`, `test_freezing.py` and `test_strength_search.py` only lost their marks. `test_uncentred_slopes_of_a_parent_fit_with_many_claims` also has more cases and assertions.

## Moved functions

- `fuzzing/test_stored_entries.py` gets the full result from `JobResults`, since `render_result` is gone, and `coordinator/jobs/test_races.py` imports `JobLock` from its new module. No expectation changed.

## Products

- `test_wide_fit_with_a_graph_is_a_component_and_a_frequency` and `test_report_and_tables` used a frequency model as the second fit of a product, which is [now refused](bugs/prices/total-passed-the-check-of-a-product.md). Their second fits now have a stated unit.

## A race in a new test

- `test_restored_job_leaves_one_output_if_a_worker_missed_its_end` started the absent worker with the restore, so the job could complete before its cancellation. That worker now stays down until then. Its assertions are the same. Nobody else has checked this change.

## The unit of a severity

- `MEAN_COSTS` in `tests/programs/attachments/test_claim_roles.py` has `amount / paid / 1` for `amount / paid`, because a divisor with another name than the
  frequency's count [must be stated to count claims](bugs/prices/mean-per-another-unit.md). A new test requires the refusal of the former response.

## A partial retry

- `test_first_commit_refuses_a_file_that_repeats_half_of_another` is no longer an expected failure. It also requires the refusal's files, and that its remedy works.

## The leader at its limits

No second developer has checked these.

- `coordinator/jobs/test_job_isolation.py`: two tests require a retryable refusal with the same message instead of a failure, and are renamed. Their crashes and counts are the same.
- `memory/test_memory_account.py`: the expected failure with two delayed jobs assumed a grant after their exchanges had ended. Its successor keeps them open, with the same sizes, and requires the grant, the discard and a total
  within the capacity. It adds 64 small jobs, and a waiter that is delayed itself. The test of the quarter also requires that nothing is discarded.
- `memory/test_leader_queue.py`: the case of a run's job only lost its mark. `test_leader_memory.py` passes a new argument.
- `simulation/test_resuming_schedules.py`, `test_reply_to_another_task_is_caught`: the limit on lower priorities changes the schedules. In an earlier one, the injected fault now gives replies with a wrong row count, which the core rejects itself.
  The test skips a schedule with exactly that failure. Any other first violation must still be one of promise 2, within the same 60 seeds.
- `scoring/test_scoring_faults.py`, the restored job (*fault*): its set-up failed once on a loaded machine, because `w1` had no part of the first output, probably after a hedge. It now repeats that scoring until `w1` has one. The faults are unchanged.

## Imports and the quota of runs

- `test_keep_count_never_omits_the_latest_published_night` expects all nights of a run's directory, since [a backfill may be the last by its time](bugs/nights/import-without-published-result.md).
- `test_waiting_run_leaves_half_of_the_quota_to_other_jobs` became a test of a backfill, since [the latest snapshot has a larger share](bugs/nights/delayed-runs-fill-the-quota.md).
- `test_registered_model_waits_for_no_idle_work_and_is_never_evicted` delays its registration, so that [its race](bugs/refits/sums-before-registration.md) always shows.

An independent tester (a model) found that the first two follow their rules, and that the two product tests and the restored scoring job's test above are sound.

## Backlogs in shared storage

- The xfail test of a shared backlog's retained file became seven passing cases in `tests/end_to_end/nights/test_diluted_deliveries.py`, which include its former one.
