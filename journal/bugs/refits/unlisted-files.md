# A file's verdict depended on its hash, its size and the worker's cores

- **Found by:** an independent tester (a model), on the fixes of fits: `split_file_hides_wrong_unit`, `split_file_holds_correct_night`,
  `unit_check_misses_small_files`, `new_day_holds_correct_night`.
- **Showed:** A file in cents was published if four cores shared it, and a correct, sorted one was held. Twenty files of 800 rows in cents were published too.
  Among 1,300 rewritten files, a newest day with few reported claims was held on five of ten nights, although each was accepted.
- **Cause:** Each task judged the unit of the part of a file that it had read, and only from 1,000 values on. Only the 512 files with the lowest hashes had a ratio,
  so a night recorded the newest day's ratio by chance, and it never became usual. For the same reason, a day without claims was found only by chance.
- **Fix:** Only the coordinator judges a file, from its totals over all tasks. The 512 listed files have theirs in the first reply. Of the others, a task names
  those whose part is an outlier: 50 times from the fitted magnitude, or 3 times from the expected total and beyond its noise. A second exchange measures those files, as for
  [declared bounds](../../declared-bounds.md). For each figure it takes the 256 most extreme on either side, so files that differ every night cannot displace a faulty one.
  A night's smallest and largest file mean is now the one that files with 1,000 values in all have reached. Small files so count together, and also become usual together.
- **Rejected:** Listing the files at new paths first. A day of 800 files would fill the list, and a producer that renames its files has only new paths.
  Totals for every file from every worker, which would be 800 × 1.2 million values.
- **False holds:** `benchmarks/delivery_limits.py` prints the same before and after: 0 in 365 nights, and all 150 faults detected. Among the 1,300 rewritten files, the first two nights are held.
- **Cost:** One more exchange, over the outliers alone, on a night that has over 512 new files and an outlier. Each reply has two more values for each listed file and column.
  Neither was timed.
- **Limits:** A file with under 32 values counts only in the night's mean. An unlisted file is no outlier if each of its parts has under 32 values, or expects under 12 claims.
- **Test:** `test_file_that_tasks_share_is_judged_as_a_whole`, `test_small_files_count_together_and_become_usual`, `test_file_without_a_total_of_its_own_gets_its_ratio`.
