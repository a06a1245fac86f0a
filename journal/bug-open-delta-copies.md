# Copies of a Delta table that disagree

An independent tester (a model) of the Delta fixes found these at commit dd8f094. All are open, and no fix has landed.
The causes are from reading. Each has a test in `end_to_end/test_open_delta_copies.py` that is expected to fail.

| Script | Effect | In 0.4.0 | Cause |
|---|---|---|---|
| `rebuilt_table_is_added_to_lagging_copy` | 120,000 rows for 60,000 | Yes | `_is_partial` and `find_later_copy` compare only equal table ids |
| `early_commit_mixes_two_versions` | 24 standard errors | Yes | Only a fit's check of files reads `is_partial`; a commit has no obstacle for it |
| `later_replica_overrides_rollback` | 34 standard errors | Yes | A rolled-back worker is recognized only at exactly the recorded version |
| `reinstate_hides_restore` | 24 standard errors | Yes | `compute_table_versions` takes any `--reinstate` for a stated result |
| `undone_delete_refuses_all_fits` | Fits stay refused | No | `list_next_versions` saves a partial version that nothing resets |
| `accepted_fork_refuses_fits` | Fits are refused | No | `compute_table_versions` accepts a stated count only with a change |
| `dropped_column_refuses_other_table` | A false `repeated_rows` | No | Row hashes omit the dropped columns of all tables |
