# Files with under 32 values escaped the check of units

- **Found by:** an independent tester (a model), as a limit of the fix for `unit_check_misses_small_files`.
- **Showed:** 1,200 mileages in another unit passed, in 60 of 120 files of 20 rows.
- **Cause:** Such a file counted only in the night's mean.
- **Fix:** Workers add up the values of those that are 50 times from the fitted mean, for each direction. Each sum counts as one file if its mean is beyond the fitted values' range, since a skewed column has such files by chance.
- **Cost:** Four numbers for each column in a reply, and no exchange. Tiny files whose wrong values stay within the fitted range still pass.
- **Test:** `tests/programs/refit/test_column_scales.py`.
