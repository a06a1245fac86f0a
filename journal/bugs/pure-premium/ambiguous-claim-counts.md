# A pure premium chose between two readings of its weights

- **Found by:** an independent tester (a model), on the fixes to results: variants of `annual_rate_by_months_inflates_premium` and
  `rounding_margin_mistakes_prior_weights`, and `paid_counts_refuse_fleet_rate`.
- **Showed:** Both totals were 12 times too high for an annual rate with 12 months in every evaluated row, and `actual` was weighted
  twice for stored weighted counts beside at most one claim per row. Rates with rounded weights or many unpaid claims were refused.
- **Cause:** A response that equalled the severity's count was always a count, and a maximum of 1 counted as a cap. An explicit
  divisor was tested like a stored rate.
- **Fix:** Both ambiguous cases are refused, with a spelling that works. A column of counts divided by the weights is read as that
  column with an exposure. A stored rate may have rounded weights.
- **Cost:** A stored 0/1 response beside a stored mean cost with the true counts as weights is refused too. Write `I(amount / claims)`.
- **No fix is possible** for a 0/1 response beside a stored mean cost without those counts. Take `n ~ 1`, and `cost ~ 1` with the weights
  `n`, where `n` is 0 or 1. If `n` counts claims, that is the documented use and the total is the sum of `cost`. If `n` only flags
  them, the total is higher. The models and every column that they read are the same. Likewise, a stored monthly rate with
  one claim in 12 paid has the rows of an annual rate weighted by months, and stays refused.
- **Test:** `programs/review/test_pure_premium.py`.
