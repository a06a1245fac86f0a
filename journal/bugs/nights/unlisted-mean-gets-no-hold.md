# A delivery beyond its bounds got no hold behind ten other files

- **Found by:** an independent tester (a model): `unlisted_mean_counts_as_judged`.
- **Showed:** Two nights broke `mean_bounds`, and the first had ten such files. After its revert and a compaction, the second night's rows were published.
- **Cause:** The verdict holds the deliveries of the listed means, and the result listed only ten.
- **Fix:** The result lists a mean of each delivery that breaks the bounds.
- **Cost:** If the bounds are broken after several deliveries, one or two more exchanges over the files of each unlisted one.
- **Test:** `test_many_files_beyond_their_bounds_hide_no_other_delivery`.
