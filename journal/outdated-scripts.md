# Failure scripts that release 0.6.0 outdates

An independent tester (a model) ran all 335 scripts that reproduce earlier bugs: with their triggers at commit 0e68febe, where 309 passed,
and as controls at 0d260101, where 308 passed. The ten scripts of the bugs that were open in 0.5.0 pass in both modes. No script of the
unchanged set shows a wrong result; each one below stops at a refusal, or in its set-up.

At 24020163, 310 passed with their triggers and 308 as controls. The others are those below, except `operator/truncated_store_gives_traceback`.
Its coordinator refused the truncated store, but also printed a traceback, at a load average of about 80. The text was not kept, and 55
further runs printed none, so the cause is unknown.

At 1275512c, 311 passed with their triggers, that script among them, and at cbc15062, 308 passed as controls. All others are listed below.

A script that stops in its set-up proves nothing. So an adapted copy of each ran in both modes at 0d260101, with the options in the tables.
All pass, except [one](#one-expectation-has-changed). "Control" means that only the control stops. Tests are below `tests/`, and a
scenario is in `datasets/scenarios`.

## A correction or a removal needs a statement

The adapted copies pass `--remove GLOB --expect-rows N`.

| Script | Test |
|---|---|
| `caches/busy_worker_keeps_removed_rows` | `worker/test_segment_lifecycle.py`: `test_no_value_of_a_removed_file_stays_on_a_worker_that_is_never_idle`. The script's files are now too small to be copied to disk |
| `caches/disk_cache_keeps_removed_small_file` | The same test, with files that are read together |
| `caches/level_merged_by_fit_never_returns`, control | `programs/refit/test_refit_sequences.py`: `test_level_that_a_fit_merged_returns` |
| `caches/stored_level_totals_of_other_snapshot` | The same file: `test_fit_of_an_earlier_snapshot_does_not_change_a_refit` |
| `caches/limits_miss_bad_month_among_restated` | `programs/refit/test_delivery_parts.py`: `test_bad_month_among_good_ones_breaks_the_limit` |
| `caches/removed_period_is_not_listed` | `programs/refit/test_refit_changes.py`: `test_removed_period_is_listed_beside_a_merged_one` |
| `caches/rms_limit_misses_merged_level`, which exits with 0 only because its commit is refused | The same file: `test_rms_change_covers_the_rows_of_a_merged_level` |
| `commits/declared_order_is_lost` | `datasets/test_schemas.py`: `test_declared_order_outlasts_the_replacement_of_every_file` |
| `commits/directory_moved_back_is_omitted` | Scenario "A removed file on a disk needs a row count or --reinstate" |
| `commits/hidden_partition_returns`, control | `datasets/test_directories.py`: `test_hidden_partition_does_not_return_as_a_new_column` |
| `commits/local_incremental_drops_other_workers_block`, control | Scenario "A worker-local entry replaces only its own worker's file" |
| `commits/one_local_file_replaces_several_blocks`, control | Scenario "A worker-local path is replaced only on its own worker" |
| `commits/reinstate_accepts_emptied_file` | Scenario "A shorter, emptied or damaged file never replaces its block by itself" |
| `commits/valid_backfill_commits` | Scenario "A rewrite that has missed a copy does not count twice"; `datasets/test_directories.py`: `test_file_times_change_no_outcome` |
| `faults/delayed_refit_commit_drops_later_files` | `end_to_end/refits/test_refit_with_commit.py`: `test_delayed_removal_drops_no_file_of_a_later_commit` |
| `faults/returning_replica_refuses_fits`, which stopped in 0.5.0 too | `end_to_end/operations/test_returning_workers.py`: `test_replica_that_returns_with_a_removed_file_refuses_nothing` |
| `monitoring/restore_overwrites_newer_correction`, control, likewise | The same file: `test_repair_of_both_replicas_keeps_a_committed_correction` |
| `monitoring/restore_takes_other_workers_files` | `placement/test_missing_files.py`: `test_missed_file_is_listed_for_the_peer_of_its_holder` |
| `history/row_count_waives_restarting_holder`, control | Scenario "Half of a moved window falls short of its row count" |
| `report/changes_deny_removed_level` | `results/test_refit_section.py`: `test_changed_levels_are_changes_and_not_states` |

## A categorical of numbers is refused as a bare term

The adapted copies require that refusal, which shows that the column kept its mark, and then fit `C(x)`.

| Script | Test in `blocks/metadata/test_writer_metadata.py` |
|---|---|
| `input/partition_turns_factor_into_slope`, `input/split_turns_factor_into_slope`, `input/predict_turns_factor_into_slope`, `commits/nan_attribute_turns_factor_into_slope` | `test_categoricals_and_zones_are_kept`. The fit is in `end_to_end/columns/test_column_types.py`: `test_categorical_in_a_file_gives_the_fit_of_the_frame` |
| `public/fastparquet_partition_turns_factor_into_slope`, control | `test_partition_column_of_fastparquet_is_categorical` |

## Other breaks

| Script | Break, and the adaptation | Test |
|---|---|---|
| `commits/delta_reappend_after_vacuum_is_refused` | A removal in one of several tables needs each `--table-version` | `datasets/test_table_versions.py`: `test_removed_bytes_return_with_a_statement` |
| `input/unicode_form_changes_text_comparison`, control | `<` on text needs `code_points(x)` | `model/test_text_labels.py`: `test_expression_ignores_the_unicode_form` |
| `monitoring/accept_job_deletes_reviewed_result` | A held job no longer expires. The copy only waits beyond the retention | `end_to_end/nights/test_run_faults.py`: `test_retention_keeps_published_and_held_results` |
| `operator/night_retry_with_new_list_path_changes_snapshot` | A held night holds the next one. The copy expects that | `end_to_end/nights/test_nightly_script.py`: `test_interrupted_night_is_published_with_its_own_rows` |
| `monitoring/repeat_publishes_superseded_attempt` | Its kill races with two renames, so it may miss the first call. The copy kills earlier, and passes `--remove` | The same file: `test_correction_of_an_interrupted_night_supersedes_its_result` |

## Scripts that did not pass on 0.5.0 either

| Script | Cause, and the adaptation | Test in `end_to_end/` |
|---|---|---|
| `commits/small_policy_months_are_refused` | Months with equal rows look like a doubled export, and need `--allow-repeats` | `test_row_identity.py`: `test_small_months_with_equal_rows_count_after_their_repeats_are_allowed` |
| `commits/equal_bytes_ignore_allow_repeats` | Equal bytes are one block. The copy gives the file other metadata, as its control does | `test_repeated_rows.py`: `test_file_with_the_bytes_of_another_counts_once_it_has_other_bytes` |
| `faults/cold_start_refuses_resumed_commit` | It waits for a cold start to serve with one of two workers, which could [confirm an old store](bugs/store/old-store-confirmed-by-one-worker.md). The copy starts two of three | `test_returning_workers.py`: `test_resumed_commit_waits_for_its_holder_after_a_slow_cold_start` |
| `faults/late_worker_refuses_resumed_jobs` | It waits for a restart to serve with [one of three](bugs/store/minority-confirms-old-store.md). The copy runs `store confirm` | The same file: `test_late_worker_with_a_later_delivery_refuses_no_resumed_job` |

## One expectation has changed

The adapted `commits/directory_moved_back_is_omitted` exits with 1 in both modes. Its bug has not returned: the commit is refused instead of
leaving the directory out. But the script also expects the returned files to refuse a fit without `--snapshot`. A removed file on a disk no
longer does, because an old disk looks the same. That fit has the latest snapshot's 4,100 rows, and not the 8,100 on the disk.
`coordinator/inventories/test_submission_check.py` asserts both outcomes, in `test_removed_file_refuses_no_job`.

`commits/padded_keys_are_refused` failed at 0e68febe, with the wrong refusal code. That was a regression, and it is fixed.
