# Open variants of the last fixes

Independent testers (models) found these while testing the fixes. The README's known issues describe each. Unless a row says
otherwise, no fix was tried. The tests are in `tests/end_to_end/`.

| Part and test file | Script | Cause |
|---|---|---|
| Commits and nights, `test_night_order_variants.py` | `staged_backfill_skips_earlier_night` | `find_moved_files` takes only files that precede the last scan. Using the directory's time would reorder backlogs of `rsync -a` |
| | `moved_directory_with_later_file_is_refused` | A later entry advances the directory's status change time |
| | `counted_list_leaves_fits_refused` | `list_redelivered_files` takes any later copy for a later delivery |
| | `timely_first_night_is_refused` | `choose_parent_from_dry_run` has no base on a first night |
| | `retried_repair_refuses_list` | `_has_finished_copy` caps a committed file's arrival at the commit's time |
| Requests under faults, `test_open_node_faults.py` | `changed_mode_hides_uncommitted_file` | `record_scan` gives a reconnected worker a cutoff, and a later change moves the file beyond it |
| | `unrelated_kills_fail_wide_job` | `_sample_memory` charges any growth of 32 MiB to every running job |
| | `repeated_key_fails_in_full_store` | `_save_request_record` raises once its share of the reserve is used |
| Refits and reviews, `test_refit_and_premium_variants.py` | `frequency_filter_hides_leak` | `has_leaked_claims` subtracts excluded rows from a surplus of claims |
| | `edited_training_subset_is_refused` | An edited column changes the sampled hashes |
| | `absent_filter_column_hides_holdout` | `_check_rows_are_unseen` discards the whole condition for one absent column |
| | `equal_hashes_count_as_conflict` | `find_hash_conflicts` compares only the kinds |
| | `zero_placeholder_disorders_weeks`, `day_first_dates_refuse_next_day` | 0 may be a week, and 19012031 may begin with a year |

The refusals that a fix caused stay, since each fix removed lost rows, a wrong answer or an outage.
