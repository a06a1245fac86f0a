# Subtotals of annual policies counted as rows, and renewals were refused as subtotals

- **Found by:** an independent tester (a model), on the fixes to reading input: `csv_policy_subtotals_count_twice`,
  `csv_renewals_still_refused`.
- **Symptom:** Subtotals whose exposures were all 1 were fitted. With one six-month policy, first years were refused as the
  totals of their renewals.
- **Cause:** Only the constancy of the sum told the two apart, and the other columns were ignored.
- **Fix:** Rows are no subtotals if a column such as the claims is zero for a positive group, positive for a group of zeros,
  and mostly not the sum. Otherwise a constant sum is refused too, unless no second column is summed and a column such as the
  year is outside the range of a group.
- **Failed:** Requiring each value to occur in its group accepted subtotals with a mean.
- **Measured:** Of 2,596 random tables with at least five subtotals, 227 were read before and none now. Of 3,302 with
  renewals, 1,596 were refused before and 134 now. No table without subtotals is newly refused.
- **Open:** Those 134 have too few claims, or too few rows without one, to contradict the sums.
- **Cost:** The check took 0.9 s, and 1.0 s before, for 678,013 policies with empty cells in four columns.
- **Tests:** `test_renewals_with_two_terms_are_accepted`, `test_subtotals_of_annual_policies_are_refused` (whose helper
  required exit code 0, so that it could not pass), and the last two of `tests/tabular/test_csv_totals.py`.
