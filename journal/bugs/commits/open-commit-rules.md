# Deliveries that the rules of a commit cannot tell apart

An independent tester (a model) of the commit rules found six bugs at commit 15eaa62. All are fixed: see
`bugs/commits/incremental-skips-unfinished-night.md`, `bugs/commits/older-export-in-sibling-directory.md`,
`bugs/commits/bare-path-selects-two-versions.md` and `bugs/commits/repeated-key-with-remove.md`. So is its lead on `g` and `gold`.

Each other lead has two histories with the same paths, times, store and request:

| Verdict | Right for | Wrong for |
|---|---|---|
| Commits | A backfill that `rsync -a` copies to its holders | A restore with `rsync -a` that returns a file which was deleted before any commit saw it. A stated result refuses it |
| `unlisted_files` | A list made while a worker's volume is not mounted | The deletion of a worker's last file. Pass `--remove` |
| `older_versions` | An old disk with an earlier month in place of the latest | A window whose new month was written before its expired one (`equal_window_is_older_version`). Pass `--remove` |
| `skipped_files` | An empty list after a night that was not committed | An empty list before a night that has already arrived. Commit that night's list, with both nights' `--remove` |
| `ambiguous_partitions` | A correction that is staged as `T1_temp` beside `T1` | Two labels with these names. Pass `--allow-repeats` once |
| `skipped_files` | A backfill with an old modification time, after an uncommitted night | A backlog that one copy delivers in another order |
| `skipped_files` | A later night's copy that was killed on one worker before a counted list's files reached another | A stale temporary file on that worker |
| `skipped_files` | A killed correction, and then a restore of the committed version | A killed repair, and then its retry (`retried_repair_refuses_list`). Only the temporary file's bytes may differ |
| `uncommitted_changes` | The next night delivers a removed file again | A counted list's own copy does so last (`counted_list_leaves_fits_refused`) |

An old disk commits only if that file is its sole difference: a missing file, a tombstone or a missing replica refuses it.
The file's status change time does not help. A restore sets it to the present, and a backfill that is staged and then
moved with its directory keeps an old one. The xfail `test_file_of_an_old_disk_that_no_commit_has_seen_is_refused` shows it.

`declared_temp_partition_remedy_fails` is open: a worker with other files does not scan a new
directory such as `_temp_band=cold`, so declaring its column does not help. The xfail
`test_later_month_adds_a_declared_column_with_a_temporary_prefix` shows it. Sending the declared columns with a commit's scan
was undone: an independent tester (a model) found that a restarted worker then overlooked such files
(`uncommitted_partition_after_restart`, `declared_partition_after_state_loss`). Every scan would have to carry them.

The same tester recorded four histories of dd8f094, with 32,327 requests and 179 faults. The largest drift of 1,621 fits
was 0.0044 standard errors. Five correct deliveries were refused: three for the load's own `--remove`, and two that
appear to be repeated refusals of early commits.
