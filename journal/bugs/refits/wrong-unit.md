# The limits missed a weak column in another unit

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `limits_miss_wrong_unit`: a coefficient moved by 9 standard errors, and all limits passed.
- **Cause:** The limits saw only predictions, which a weak column hardly moves.
- **Fix:** Partial. If a plain column's new values are a hundred times smaller or larger than the fitted ones, their
  expected total means nothing, so the delivery ratio is null. In both runs of `benchmarks/delivery_limits.py`, 13 of 13
  new days in thousands are found, without a false alarm.
- **Rejected:** A range that is disjoint from the fitted one: every time trend has that, and mileage from 0 does not.
  The same test for each part: files that are sorted by the column would break the limit every night.
- **Cost:** It shares the exchange of [the parts](diluted-delivery.md).
- **Tests:** `test_weak_column_in_another_unit_breaks_the_limit`.

An independent tester (a model) of the fix found three faults, each now with a test. It counted unselected rows
(`rescaled_column_counts_unselected_rows`), took the first days of a year for a unit
(`rescaled_column_breaks_on_day_of_year`), and exempted a constant outside the fitted range (`rescaled_column_misses_all_zeros`).

## Columns inside a term, and single files

- **Cause:** A result had only the range of a whole term such as `log(mileage + 1)`, and one range covered all new files.
- **Fix:** The check also uses [`operand_ranges`](../../../docs/results.md). Each night records the smallest mean magnitude of a
  file, and a later file is compared with that. Files that are sorted or partitioned by the column so set their own usual
  value, which removes the objection above. `benchmarks/delivery_limits.py --late-share 0.4` now finds 17 of 17 such
  deliveries, not 0, and has no false alarm in 365 nights.
- **Cost:** One more range in the validation of such a term, and two sums for each new file and column. Not timed.
- **Tests:** `test_weak_column_in_another_unit_breaks_the_limit`, `test_one_file_in_an_unusual_unit_breaks_the_limit`.

A tester of that fix found that one outlier inside a logarithm broke every night, and that `exp(x)` inside one was validated
(`outlier_inside_logarithm_breaks_every_night`, `operand_of_logarithm_is_validated`). Both have a fix and a test. A `clip` whose
lower bound absorbed the wrong values hid them (`unit_inside_clip_is_missed`). The delivery is now measured with that bound at 0.
Values above an upper bound stay unjudged: a capped trend, such as the days since a launch, has only such values in correct deliveries.

## A failed attempt for `cut` and upper bounds

The column inside `cut`, `clip` or `minimum` became an operand with a recorded range. That found a mileage times 1,000 and divided
by 1,000 in each of three terms. It also broke what these functions are for: one placeholder of 9,999,999 among 1,500 correct rows
broke the limit, one infinite value refused the fit, and `predict` reported a capped value as outside the fitted range. It was reverted.
A separate record that is not validated, with a rule for most of the new rows instead of the largest, was not tried.

## Every column and every file

- **Found by:** an independent tester (a model), on refits: `unit_check_omits_columns`, `unit_check_skips_files_beyond_512`, `unit_check_misses_cents`.
- **Showed:** A mileage in thousands was published inside `cut`, `fillna`, a quotient or an offset, or in one of 800 files. So were cents for euros.
- **Cause:** The check used validated ranges, which only some columns have, the totals of only 512 files, and the largest value, which must be 100 times the fitted maximum.
- **Fix:** That separate record is `column_scales`: the geometric mean of a sample of each column, without validation. A unit moves it by exactly its factor,
  and a placeholder of 9,999,999 in a fifth of the rows by a factor of 4. Each worker reduces its files' means to their extremes, so no reply grows with the files.
  The limit is a factor of 50, which leaves a factor of 2 for noise. That also covers a tester's lead: the sampled `center` and `scale` of the earlier tests vary by some percent between equal jobs.
- **Rejected:** Quartiles from a histogram, which would double the size of a worker's reply. Labels, since a new series of codes is no unit.
  The exposure, since a history of annual rows may be followed by daily ones.
- **False holds:** `benchmarks/delivery_limits.py` has 0 in 365 nights before and after, with equal largest values, and both detect all 150 faults.
- **Cost:** One more sample for each column in the validation, and for each new file. With over 512 new files, small ones are no longer read together for the limits.
  A weight or a product that is truly 50 times larger than all before it needs one acceptance. A fit of 0.6.0 has no `column_scales`, so its first refit has only the earlier tests.
- **Test:** `programs/refit/test_column_scales.py`.

## What no check can tell

A month in miles and a month in which people drove 38% less are the same bytes. So are a file with half of its rows in
thousands and a file with many parked cars, if the fitted range includes 0. The column is weak, so the claims do not tell
them apart either, and a correct delivery must pass. The fit is the pooled one of the delivered rows in each case.
`test_weak_column_in_a_similar_or_partial_unit_breaks_a_limit` is expected to fail.

The check of single files has the opposite cost: a correct file of a product with values 100 times smaller breaks the limit if
no recent night had one (`rare_product_file_counts_as_rescaled`). It stays, since the miss published a wrong unit, whereas
this asks for one review.

A third tester found that a column of mostly zeros counted as one with outliers (`sparse_column_unit_is_missed`), which is fixed.
Measuring the base of any power refused `0.5 ** x` of an infinite x (`power_of_infinity_is_refused`), so only a positive constant
exponent counts. A sparse column's outliers broke the limit for a delivery without them (`sparse_outliers_break_limit`). The fit has
outliers also if rare rows at its maximum make up its total. Comparing its variation with the delivery's failed: it exempted a wrong unit
after 1% of placeholders (`unit_after_placeholders`). The same tester found a bound that no fitted row reached (`unit_below_unreached_bound`).
