# The limits missed a weak column in another unit

- **Found by:** an independent tester (a model), on refits and caches.
- **Shown:** `limits_miss_wrong_unit`: a coefficient moved by 9 standard errors, and all limits passed.
- **Cause:** The limits saw only predictions, which a weak column hardly moves.
- **Fix:** Partial. If a plain column's new values are a hundred times smaller or larger than the fitted ones, their
  expected total means nothing, so the delivery ratio is null. In both runs of `benchmarks/delivery_limits.py`, 13 of 13
  new days in thousands are found, without a false alarm.
- **Rejected:** A range that is disjoint from the fitted one: every time trend has that, and mileage from 0 does not.
  The same test for each part: files that are sorted by the column would break the limit every night.
- **Open:** A similar unit, a column inside a function or a polynomial, and a delivery that also has rows in the right
  unit (0 of 17 in each run).
- **Cost:** It shares the exchange of [the parts](bug-diluted-delivery.md).
- **Tests:** `test_weak_column_in_another_unit_breaks_the_limit`;
  `test_weak_column_in_a_similar_or_hidden_unit_breaks_a_limit` is expected to fail.

An independent tester (a model) of the fix found three faults, each now with a test. It counted unselected rows
(`rescaled_column_counts_unselected_rows`), took the first days of a year for a unit
(`rescaled_column_breaks_on_day_of_year`), and exempted a constant outside the fitted range (`rescaled_column_misses_all_zeros`).
