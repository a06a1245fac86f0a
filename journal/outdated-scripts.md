# Scripts whose setup the new rules refuse

In each case the script is wrong: its setup relies on a behaviour that was itself a bug. The tests are in
`tests/end_to_end/test_returning_workers.py`. They use real processes, and compare each fit with the pooled one.

| Script | Why its setup stops | Test, and its difference |
|---|---|---|
| `faults/returning_replica_refuses_fits` | It commits a correction with the parent's row count while a replica is silent. A replica that missed the correction would pass that count too | `test_replica_that_returns_with_a_removed_file_refuses_nothing` asserts that refusal, and then lists the hash |
| The control of `monitoring/restore_overwrites_newer_correction` | The same | `test_repair_of_both_replicas_keeps_a_committed_correction`, likewise |
| `faults/cold_start_refuses_resumed_commit` | It waits for a cold start to serve with one of two workers, which could [confirm an old store](bug-old-store-confirmed-by-one-worker.md) | `test_resumed_commit_waits_for_its_holder_after_a_slow_cold_start` starts two of three workers, so the job still resumes without the delivery's holder |
| `faults/late_worker_refuses_resumed_jobs` | It waits for a restart to serve with [one of three](bug-minority-confirms-old-store.md) | `test_late_worker_with_a_later_delivery_refuses_no_resumed_job` runs `store confirm` at that point |

## Scripts that explicit commits have outdated

Each makes a correction or a removal without `--remove` and `--expect-rows`, which is now [refused](explicit-commits.md). Those with
a star pass when the refusal's remedy is followed. The scenarios are in `tests/datasets/scenarios`.

| Script | Test |
|---|---|
| `commits/valid_backfill_commits`* | "A rewrite that has missed a copy does not count twice" |
| `commits/declared_order_is_lost`* | `test_declared_order_outlasts_the_replacement_of_every_file` |
| `commits/directory_moved_back_is_omitted` | "A removed file on a disk needs a row count or --reinstate" |
| `commits/reinstate_accepts_emptied_file` | "A shorter, emptied or damaged file never replaces its block by itself" |
| The control of `commits/hidden_partition_returns`* | `test_hidden_partition_does_not_return_as_a_new_column` |
| The control of `commits/one_local_file_replaces_several_blocks`* | "A worker-local path is replaced only on its own worker" |
| The control of `commits/local_incremental_drops_other_workers_block` | "A worker-local entry replaces only its own worker's file" |
| `faults/delayed_refit_commit_drops_later_files`* | "A delayed commit undoes no later one" |
| `monitoring/restore_takes_other_workers_files`* | `test_missed_file_is_listed_for_the_peer_of_its_holder` |
| The control of `history/row_count_waives_restarting_holder` | "Half of a moved window falls short of its row count" |
| `caches/disk_cache_keeps_removed_small_file`* | `test_merged_columns_are_deleted_with_any_of_their_files` |
| `caches/busy_worker_keeps_removed_rows`* | `test_a_removed_file_loses_its_columns_without_idle_time` |
| `caches/limits_miss_bad_month_among_restated`* | `test_claim_free_month_in_inner_partitions_breaks_the_delivery_limit` |
| `caches/removed_period_is_not_listed`* | `test_removed_period_is_listed_beside_a_merged_one` |
| `caches/stored_level_totals_of_other_snapshot`* | `test_fit_of_an_earlier_snapshot_does_not_change_a_refit` |
| The control of `caches/level_merged_by_fit_never_returns` | `test_level_that_a_fit_merged_returns` |
| `report/changes_deny_removed_level`* | `test_changed_levels_are_changes_and_not_states` |
