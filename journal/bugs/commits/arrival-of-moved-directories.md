# Files that arrived with their directory got too early a time

- **Found by:** an independent tester (a model), on the fixes to the commit rules.
- **Scripts:** `restart_omits_directory_moved_back`, `only_directory_moved_back_with_late_file`,
  `moved_backfill_skips_earlier_night`.
- **Showed:** a commit omitted a returned partition, or the night before a backfill (25 to 36 SE).
- **Cause:** a new path got the time of the previous scan, which a restart could set back behind the last commit. A new
  file in a returned directory hid its rename.
- **Fix:** moved files get the status change time of their new directory. Renames within 0.1 s of each other share a
  time, as those of one `mv` must. The scan's time is saved after each
  rename. A top-level directory that the same root inode lacked in the previous scan has arrived.
- **Limit:** the last rule needs a worker that kept running. A backfill with older files than an uncommitted night makes
  that night need `--expect-rows`.
- **Cost:** one more write of the worker's records after a rename; not measured.
- **Test:** `tests/storage/test_arrival_times.py`, `tests/coordinator/test_delivery_order.py` and
  `tests/end_to_end/test_commit_rules.py`.
- **Later:** `bugs/commits/ambiguous-order-skips-night.md` covers a directory that is staged after the last scan.
