# Deliveries that the rules of a commit still misjudge

An independent tester (a model) of the commit rules found these at commit 15eaa62. All are open, and no fix was tried.
The causes are from reading. Each has a test in `end_to_end/test_open_commit_rules.py` that is expected to fail.

| Script | Effect | In 0.4.0 | Cause |
|---|---|---|---|
| `incremental_skips_interrupted_copy` | 40,000 of 60,000 rows | Yes | Hashes waive `temporary_files`, and `skipped_files.py` does not read the temporary paths |
| `incremental_skips_local_truncated_file` | 60,000 of 80,000 rows | Yes | `_list_unlisted_problems` compares paths without their workers |
| `old_top_level_directory_rolls_back` | 15 standard errors | Yes | `_list_directories` omits the dataset's own directory |
| `local_hash_list_keeps_old_version` | 60,000 rows for 40,000 | Yes | `_find_entry_conflicts` compares hashes only of added or superseded blocks |
| `foreign_file_refuses_incremental_list` | A false `skipped_files` | No | `_list_unlisted_problems` counts old files that are not Parquet |
| `repeated_key_with_reinstate_is_refused` | A false `reused_key` | Yes | A repetition clears `remove`, but not `reinstate` |

Leads, each seen once, of refusals that 0.4.0 did not make: `ambiguous_partitions` for the distinct labels `T1` and
`T1_temp`, or `g` and `gold` with equal row counts; `unlisted_files` when a delivery deletes a worker's last file; and
`older_versions` for a new month with an earlier modification time.

The same tester recorded four histories of dd8f094, with 32,327 requests and 179 faults. The largest drift of 1,621 fits
was 0.0044 standard errors. Five correct deliveries were refused: three for the load's own `--remove`, and two that
appear to be repeated refusals of early commits.
