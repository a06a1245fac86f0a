# An incremental list skipped a night whose order was ambiguous

- **Found by:** an independent tester (a model), on commits and nights.
- **Scripts:** `staged_backfill_skips_earlier_night`, `moved_directory_with_later_file_is_refused`.
- **Showed:** a snapshot had 40,000 of 60,000 rows. With `--expect-rows`, it could lack a correction.
- **Cause:** a directory that was staged after the last scan kept its files' times. A row count settled any disagreement
  of the times, although a correction or a window keeps the count.
- **Fix:** an unlisted file is later only if modification, arrival and possible directory moves all agree. A directory
  got its path no later than its own last change and its parent's; if nothing below it explains that time, its files
  record it as a `DirectoryMove`. A row count settles a disagreement only if no subset of those files has as many rows
  as a subset of the snapshot. The search for such subsets is bounded, and refuses at its bound.
- **Limit:** a moved directory that gains a later file before the next scan has the times of one that was written in
  place. So has any directory after `chmod -R` on a stopped worker.
- **Cost:** `backlog_in_one_rsync_is_refused`, whose days have equal row counts, needs a whole list again. A rewrite of
  `day=1` as `day=10`, followed by an older backfill `day=9`, leaves the same times and request. Each file that `rsync -a`
  puts into a new directory takes 19 more bytes on a coordinator. Speed: not measured.
- **Test:** `tests/coordinator/test_delivery_order.py` and `tests/end_to_end/test_night_order_variants.py`.

**A refusal of the limit was tried and withdrawn.** The prototype gave a possible move to each file of a new directory that
was written before another directory's file, if its own directory gained a file afterwards. It passed
`test_moved_backfill_that_gains_a_later_file_follows_the_earlier_night`. Of 27 ordered backlogs of three nights without a scan
(nine layouts; written in place, by `rsync -a` and by `cp -au`), it refused 7 instead of 2: all with `region=R/month=M/`, and
all with late rows for earlier days. It refused none of 27 with a scan after each night. It still accepted that order of times
if each night wrote markers. A second version counted changes of directories too: it refused 8, still accepted the markers,
and skipped a night in `test_later_delivery_does_not_hide_the_move_of_a_backfill`, because a possible move also makes an
unlisted file count as later.

Another independent tester (a model) found five false refusals, of which this fix causes the first four. They stay, because
each has the evidence of a history that loses rows. Their xfail tests are in `tests/end_to_end/test_file_evidence.py`.

| Script | History with the same evidence | Remedy |
|---|---|---|
| `row_count_no_longer_commits_backlog` | A skipped rewrite of some files with as many rows; about 40 files have such a subset | A whole list |
| `ordered_backlog_refused` | The first night's directory is moved in last | A whole list |
| `marker_redelivers_removed_file` | The removed directory is moved back, and gets a marker | Delete the file |
| `marker_makes_correction_unconfirmed` | A version from before the commit returns on one holder | List its hash |
| `catch_up_rsync_redelivers_removed_month` | The removed directory is moved back | Delete the file; [a fix failed](rsync-redelivers-removed-file.md) |
