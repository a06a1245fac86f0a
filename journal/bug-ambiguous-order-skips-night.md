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
