# The known issues of 0.5.0

The README of 0.5.0 listed 73 known issues: 26 wrong answers (W), 43 refusals of correct input (R) and 4 others (O), numbered here
in its order. Most were the two sides of a threshold in a mechanism that inferred intent. In 0.6.0 each has one of three states:

| State | Meaning |
|---|---|
| Fixed | The input gives the right answer. If it was ambiguous, it must have the statement in the last column |
| Refusal | The input is ambiguous, or cannot be served. The manual has the refusal and its remedy |
| Assumption | Two histories leave the same evidence. The manual says so where a user meets it, and how to avoid it |

An issue with a remainder has the state of that remainder, so "Assumption" includes those that a delivery file removes and a scan
keeps. Tests are named by their file in `tests/`, and a scenario by its title in `tests/datasets/scenarios/`.

| | Fixed | Refusal | Assumption |
|---|---|---|---|
| Wrong answers | 5 | 10 | 11 |
| Refusals | 24 | 18 | 1 |
| Others | 2 | 0 | 2 |
| All | 31 | 28 | 14 |

## Wrong answers

| Id | Issue | State | Now | Test |
|---|---|---|---|---|
| W1 | Half of a correction or window passes a row count | Fixed | Files leave only by `--remove`, so the count falls short | `scans.txt`: Half of a correction falls short of its row count; Half of a moved window falls short of its row count |
| W2 | A file on an old disk counts as a backfill | Assumption | Only in a [scan without a count](../docs/datasets.md#what-a-commit-cannot-see) | `scans.txt`: A file on an old disk that no commit has seen fails a row count |
| W3 | A partition that was copied under another value counts twice | Assumption | Only in a [scan](../docs/repeated-rows.md#partition-names) | `end_to_end/commits/test_row_identity.py::test_delivery_leaves_out_a_partition_that_was_copied_under_another_value` |
| W4 | An old store is served after a cold start | Assumption | [The next delivery reveals it](../docs/store.md#a-store-that-no-worker-has-confirmed) | `store/test_cluster_restore.py::test_next_delivery_reveals_an_old_image_that_no_node_can_detect` |
| W5 | A delayed night publishes a later correction | Assumption | Fixed between nights. Without hashes, it [cannot see a later manual commit](../docs/deployment.md#the-nightly-script) | `end_to_end/nights/test_night_order.py::test_night_that_nobody_committed_is_refused_after_a_later_one` |
| W6 | The limits miss a weak column in another unit | Assumption | Only without [`mean_bounds`](../docs/refit.md#bounds-on-a-column) | `programs/refit/test_mean_bounds.py::test_weak_column_in_another_unit_breaks_its_bounds` |
| W7 | A pandas partition column becomes a factor | Refusal | [`C(x)`, or a declared type](../docs/column-types.md#order) | `notebook/test_frame_types.py::test_categorical_of_numbers_needs_a_term_or_a_declaration` |
| W8 | A pure premium misses a leak | Refusal | Different data needs [`--allow-different-data`](../docs/selection.md#leaks), and is `unverified` | `programs/review/test_pure_premium_leaks.py::test_severity_of_another_frame_needs_the_option` |
| W9 | A widened `float32` is another level | Assumption | Refused without a scale. A widened [whole number](../docs/column-types.md#float32-and-scale) shows nothing | `model/test_exact_numbers.py::test_float32_of_many_digits_is_a_level_or_a_cluster_only_with_a_scale` |
| W10 | Spark's timestamps before 1900 are minutes off | Refusal | They need a [source zone](../docs/column-types.md#types-of-writers) | `blocks/metadata/test_writer_metadata.py::test_time_before_1900_needs_a_session_zone` |
| W11 | Periods of three or four digits are misordered | Fixed | [`period(x, format=...)`](../docs/formulas.md#periods). A saved fit keeps its order | `model/test_period_formats.py::test_one_day_of_eleven_months_is_ordered` |
| W12 | A recreated Delta table counts beside its original | Refusal | [`table_conflict`](../docs/delta.md#conflicts). A first commit takes both if `--expect-rows` states their sum | `datasets/test_table_versions.py::test_rebuilt_table_replaces_its_original_by_name` |
| W13 | A mean cost is taken for the amount | Refusal | [`--amount`](../docs/selection.md#amount-and-claim-count) | `programs/review/test_pure_premium.py::test_amount_is_not_guessed` |
| W14 | An incremental list skips a night | Fixed | `--previous`. Without it, any unlisted new file refuses the list | `lists.txt`: An incremental list skips no earlier delivery |
| W15 | A fit passes over a copy on a worker that was down | Assumption | The check for a forgotten commit covers [answering workers](../docs/datasets.md#committing-new-files). The fit is that of its snapshot | `end_to_end/commits/test_forgotten_commits.py::test_file_of_a_stopped_worker_does_not_refuse_the_accepted_job` |
| W16 | A Delta copy without a log adds a file | Assumption | Only [beside plain files](../docs/delta.md#several-tables), without a count | `datasets/test_table_shards.py::test_only_a_row_count_excludes_an_unlogged_file_beside_plain_files` |
| W17 | CSV subtotals count as rows | Assumption | Any unlabelled one does, without [`--expect-total`](../docs/csv.md#totals). That is wider than in 0.5.0 | `tabular/test_csv_totals.py::test_control_total_refuses_unlabelled_subtotals` |
| W18 | A correction on an unseen replica counts twice | Refusal | It needs [a count or a hash](../docs/datasets.md#worker-local-paths) | `scans.txt`: A new worker-local file with a committed name may correct an unseen replica |
| W19 | A copy of INT96 is read as local times | Assumption | Times need a source zone. UTC midnights that were [exported as dates](../docs/column-types.md#time-zones) show nothing | `end_to_end/columns/test_spark_timestamps.py::test_copy_of_int96_that_the_fit_never_saw_needs_its_zone` |
| W20 | `tables --per-value` misplaces a value at a step | Fixed | | `results/test_prices.py::test_value_beside_a_step_is_priced_exactly` |
| W21 | Arithmetic takes the stored `float32` | Fixed | A saved fit keeps its reading | `model/test_exact_numbers.py::test_float32_has_the_step_of_its_decimal` |
| W22 | An earlier release's zoned partition stays in UTC, and its pieces lack a calendar | Assumption | The zone is fixed. Old pieces with [dates before 1582](../docs/column-types.md#types-of-writers) must be split again | `datasets/test_schemas.py::test_zoned_partition_of_an_earlier_release_takes_its_recorded_zone` |
| W23 | `<` orders unknown periods by code point | Refusal | [`period()` or `code_points()`](../docs/formulas.md#comparing-text) | `model/test_period_comparisons.py::test_other_periods_are_refused_until_their_format_is_declared` |
| W24 | A redelivered directory stays removed | Refusal | A removed file on a disk [refuses a plain commit](../docs/datasets.md#the-rules-of-a-scan) | `scans.txt`: A removed file on a disk needs a row count or --reinstate |
| W25 | A conversion to Delta changes partition values unconfirmed | Refusal | [`--table`](../docs/delta.md#converting-plain-files) | `datasets/test_table_conversions.py::test_conversion_that_changes_block_ids_needs_a_name` |
| W26 | `predict` misses a label of declared text | Refusal | A number is a label only where that is [declared](../docs/column-types.md#saved-fits) | `end_to_end/columns/test_column_types.py::test_number_is_a_label_only_where_that_is_declared` |

## Refusals of correct input

| Id | Issue | State | Now | Test |
|---|---|---|---|---|
| R1 | A comparison of bands from 0.4.0 | Fixed | | `compatibility/test_legacy_bands.py::test_saved_comparison_is_accepted_beside_a_term_with_its_new_meaning` |
| R2 | Small months with equal rows; files with equal bytes | Refusal | [`--allow-repeats`; distinct bytes](../docs/repeated-rows.md#exact-copies) | `end_to_end/commits/test_repeated_rows.py::test_equal_months_without_a_month_column_commit_with_allow_repeats` |
| R3 | A rewrite in which one part keeps its bytes | Fixed | With a delivery | `deliveries.txt`: A rewrite under new names may reproduce the bytes of a part |
| R4 | `<` on an ordered partition of digits | Refusal | [A declared order](../docs/files.md#partition-directories), or `period()` | `end_to_end/models/test_periods.py::test_ordered_partition_of_digits_is_compared_once_its_order_is_declared` |
| R5 | Delta decimal partitions that are one `float64` | Refusal | [Partition by text](../docs/delta.md#what-is-read) | `end_to_end/columns/test_writer_types.py::test_decimal_partitions_with_one_float64_need_to_be_text` |
| R6 | `C(a):poly(raw=True)` without main effects | Fixed | A penalized model keeps the earlier coding | `programs/newton/test_raw_powers_by_level.py::test_coefficients_and_errors_are_those_of_the_equivalent_model` |
| R7 | A partition column named `_temp_band` | Refusal | [A delivery or a declared type](../docs/files.md#what-a-scan-finds) takes it. `block list` refuses it | `datasets/test_directories.py::test_file_that_a_delivery_lists_is_data_whatever_its_name` |
| R8 | A removed file counts as delivered again after `chmod` | Refusal | It refuses a [plain commit](../docs/datasets.md#the-rules-of-a-scan) whatever its times, and no fit | `scans.txt`: A removed file on a disk needs a row count or --reinstate |
| R9 | Correct small values break the limit | Refusal | Only without [`mean_bounds`](../docs/refit.md#bounds-on-a-column) | `programs/refit/test_mean_bounds.py::test_bounds_replace_the_check_for_a_rescaled_column` |
| R10 | A file that arrives after the submission refuses the fit | Fixed | | `end_to_end/commits/test_forgotten_commits.py::test_file_of_a_stopped_worker_does_not_refuse_the_accepted_job` |
| R11 | An incremental list after one `rsync` of two nights | Fixed | `--name` and `--previous` | `end_to_end/commits/test_stated_changes.py::test_backlog_commits_in_its_stated_order_whatever_its_file_times` |
| R12 | A window whose new month was written first | Refusal | [`--remove`](../docs/datasets.md#correcting-and-removing-files), as for every removal | `end_to_end/commits/test_stated_changes.py::test_window_accepts_a_month_that_was_written_before_the_expired_one` |
| R13 | `fire_theft` is taken for a copy of `fire` | Fixed | | `end_to_end/commits/test_repeated_rows.py::test_key_without_the_partition_column_decides_on_a_similar_label` |
| R14 | A second model repeats a rewrite | Fixed | | `end_to_end/nights/test_night_order.py::test_second_model_gets_the_snapshot_of_its_night` |
| R15 | Three unrelated kills fail a job | Assumption | Only [without a second holder](../docs/architecture.md#a-task-that-crashes-its-worker) | `worker/test_fault_isolation.py::test_kills_do_not_fail_a_job_that_progresses_within_one_exchange` |
| R16 | No deviance test after a change of type | Refusal | [Fit both with one schema](../docs/column-types.md#saved-fits) | `end_to_end/columns/test_column_types.py::test_deviance_test_needs_a_change_of_type_that_keeps_every_value` |
| R17 | A holdout hashes a date and a timestamp | Fixed | `--allow-different-data` | `programs/review/test_pure_premium_leaks.py::test_hashed_holdout_of_a_date_and_a_timestamp_needs_the_option` |
| R18 | A removed file that is copied again refuses fits | Fixed | | `coordinator/inventories/test_submission_check.py::test_removed_file_refuses_no_job` |
| R19 | A first night with `--remove` is `stale_parent` | Fixed | | `end_to_end/nights/test_night_order.py::test_first_night_without_new_files_is_published` |
| R20 | A full store answers `store_full` | Refusal | [The answer is true](../docs/store.md#a-full-store) | `coordinator/jobs/test_repeated_requests.py::test_full_store_reports_32_refusals_and_then_that_it_is_full` |
| R21 | A Delta append is `outdated_table` | Refusal | Only if the log has lost the committed version: [`--table`](../docs/delta.md#conflicts) | `datasets/test_table_versions.py::test_log_that_has_lost_the_committed_version_needs_a_name` |
| R22 | A stored claim rate | Fixed | `--claim-count` | `programs/review/test_pure_premium.py::test_stored_rate_needs_its_claim_count` |
| R23 | An unused `Int128` column of Polars | Fixed | | `blocks/decoding/test_invalid_values.py::test_unused_int128_column_is_copied_with_its_type` |
| R24 | A period with few claims breaks the limit | Fixed | | `programs/refit/test_delivery_parts.py::test_delivery_to_a_month_that_had_one_claim` |
| R25 | `predict` refuses `0201` after `0131` | Fixed | `period(x, format=...)` | `model/test_period_formats.py::test_dates_of_digits_are_ordered_by_time` |
| R26 | `<` on an ordered column that Arrow has cast | Fixed | A declared order | `notebook/test_frame_types.py::test_declared_order_overrides_the_metadata_of_a_cast_column` |
| R27 | A severity model of other data | Fixed | `--allow-different-data` | `programs/review/test_pure_premium_leaks.py::test_severity_of_another_family_needs_only_the_option` |
| R28 | `mixed_table_versions` for a removal, restore or split | Fixed | A `RESTORE` needs its version. `--remove` of a live file is [refused](../docs/delta.md#conflicts) | `datasets/test_table_shards.py::test_restore_of_one_table_commits` |
| R29 | Fits are refused after a replica moves to an emptied table | Fixed | | `datasets/test_table_shards.py::test_replica_may_move_to_an_emptied_table` |
| R30 | A correction is `unconfirmed_versions` | Refusal | [`--remove`](../docs/datasets.md#correcting-and-removing-files) or a hash, as for every correction | `scans.txt`: A correction needs --remove and a row count |
| R31 | CSV rows are refused as subtotals | Fixed | | `tabular/test_csv_totals.py::test_policy_years_that_equal_the_sum_of_their_renewals_are_read` |
| R32 | A timely night is `stale_parent` | Fixed | | `end_to_end/nights/test_night_order.py::test_timely_nights_follow_skipped_corrections` |
| R33 | SQLite waits with exactly half of the workers | Refusal | [`store confirm`](../docs/store.md#a-store-that-no-worker-has-confirmed) | `store/test_cluster_restore.py::test_restart_on_sqlite_with_one_worker_that_kept_running_needs_a_confirmation` |
| R34 | Copies that were converted separately | Refusal | [`--table`](../docs/delta.md#conflicts), once | `datasets/test_table_conversions.py::test_separately_converted_copies_need_one_name` |
| R35 | A worker-local list after a move | Fixed | | `lists.txt`: A worker-local file may move to another worker while its path gets a new file |
| R36 | `<` on `2024M7` and `2024M10` | Refusal | [`period(x, format=...)`](../docs/formulas.md#comparing-text) | `model/test_period_comparisons.py::test_other_periods_are_refused_until_their_format_is_declared` |
| R37 | A saved fit refuses numbers in a text column | Refusal | [Declare `text`](../docs/column-types.md#saved-fits) for that input, whatever the labels | `end_to_end/columns/test_column_types.py::test_number_is_a_label_only_where_that_is_declared` |
| R38 | A refit of a 0.4.0 fit with UTC instants | Refusal | [Run `fit`](../docs/column-types.md#saved-fits) | `end_to_end/columns/test_spark_timestamps.py::test_legacy_fit_scores_int96_but_is_not_refitted` |
| R39 | Local times in a piece of an earlier release | Refusal | [Split the original again](../docs/column-types.md#saved-fits) | `end_to_end/columns/test_spark_timestamps.py::test_piece_of_an_earlier_release_is_not_read_in_a_local_zone` |
| R40 | A keyless shard's first load | Refusal | [`--table`](../docs/delta.md#conflicts), once | `datasets/test_table_shards.py::test_new_shard_needs_its_name_once` |
| R41 | Fits stay refused after pieces are replaced | Fixed | | `end_to_end/columns/test_spark_timestamps.py::test_piece_of_an_earlier_release_is_not_read_in_a_local_zone` |
| R42 | Times before 1900 refuse a fit despite `where` | Fixed | | `end_to_end/columns/test_spark_timestamps.py::test_early_spark_time_needs_a_source_zone_unless_where_excludes_it` |
| R43 | Large integers that are a factor in one model | Fixed | `--allow-different-data` | `programs/review/test_pure_premium_leaks.py::test_severity_of_another_frame_needs_the_option` |

## Others

| Id | Issue | State | Now | Test |
|---|---|---|---|---|
| O1 | A worker with few clusters reveals their scores | Assumption | A [privacy limit](../docs/covariance.md#privacy-limit) | `programs/inference/test_sandwich.py::test_reply_of_one_cluster_exposes_its_score_on_another_worker` |
| O2 | 900 computed columns exceed the memory budget | Assumption | They are counted, and cores take turns. The worker must have [memory for one core](../docs/files.md#column-cache) | `worker/test_pool.py::test_children_take_turns_if_their_matrices_exceed_the_spare_memory` |
| O3 | The leader keeps a second block table | Fixed | | `store/test_large_moves.py::test_moves_leave_one_copy_of_the_block_table` |
| O4 | `dataset missing` lists another holder's file | Fixed | | `placement/test_missing_files.py::test_worker_local_restore_keeps_two_files_that_their_holders_have_at_one_path` |
