# No list of a backlog committed after one rsync

- **Found by:** an independent tester (a model), on the fixes to the commit rules.
- **Script:** `backlog_in_one_rsync_is_refused`.
- **Showed:** `day=9` and `day=10` refused each other as `skipped_files`, even with `--expect-rows`.
- **Cause:** rsync copies in the order of the names, so modification and arrival times disagreed.
- **Fix:** with the right `--expect-rows`, either time may show that an unlisted file is later. The message names this
  remedy, and the whole list.
- **Rejected:** a row count that waives the check, since a skipped night of a window need not change the count.
- **Limit:** without a count the list is still refused. A backfill that follows a night leaves the same times.
- **Cost:** if the times disagree, a list with a count could pass over a night that leaves the count unchanged.
  `bugs/commits/ambiguous-order-skips-night.md` ends that.
- **Test:** `tests/coordinator/test_delivery_order.py`.

**With about 40 files, a row count no longer helps, and no fix is possible.** A prototype took an unlisted file for later if it was
modified later and arrived between two listed ones. It passed `test_row_count_commits_a_backlog_that_arrived_in_path_order`, but skipped
a night in `test_row_count_does_not_skip_a_rewrite_that_one_rsync_copies_with_a_backfill`, and was discarded. There, one `rsync` copies a
correction under new names with as many rows, and the next night's backfill of older files. The backfill's list has the times and the
request of a first night's list.
