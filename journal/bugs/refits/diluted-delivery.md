# The delivery limit missed a bad month among restated ones

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `limits_miss_bad_month_among_restated`: a month with 0 of its 1,716 claims passed with a ratio of 1.14.
- **Cause:** One ratio covered all new files.
- **Fix:** The ratio also applies to each run of up to 64 parts, in the order of the paths, beyond 5 standard deviations
  and every recent usual ratio. Above 512 new files, evenly spaced ones are examined. The script's value is now 133.
  `benchmarks/delivery_limits.py` has no false alarm in 365 nights, with `--late-share 0.4` and with `--rows 20e6
  --late-share 0.3`. Both find 2 of 2 claim-free days among restated months, where [0.4.0 found
  none](../../delivery-limits.md).
- **Rejected:** Added against rewritten files, since Spark restates under new names. A fixed expectation for each file,
  since files that are sorted by claims would break the limit every night; their factor becomes usual after two accepted
  nights.
- **Cost:** With a limit, one more exchange over the new files. Not measured.
- **Tests:** `programs/refit/test_delivery_parts.py`.

An independent tester (a model) of the fix found three faults, each now with a test. A month in the directory of each
branch was missed (`part_ratio_misses_month_in_many_files`): the files are now also ordered by name, in a second
exchange. One large claim broke its part (`part_ratio_breaks_on_one_large_claim`): an excess must also exceed the noise
that its own residuals show. The factor of a claim-free part grew with the delivery
(`usual_part_ratio_depends_on_delivery_size`): it is capped at 10, which is now the first script's value. The benchmark gives
the same counts after these changes.

A third tester found that a month in a middle directory was still missed, and that every second file of 600 can be one
product. The last directory now gives a third order, and the 512 files are those with the smallest hashes
(`end_to_end/commits/test_faulty_deliveries.py`, `end_to_end/refits/test_rescaled_columns.py`).

A month in a directory that is neither the first nor the last was still missed (`part_ratio_misses_inner_month_partition`).
One exchange now returns each file's totals, and the coordinator orders them by every suffix of the paths. That also
replaces three reads of the new files by one (`test_bad_month_in_a_middle_directory_breaks_the_limit`).
