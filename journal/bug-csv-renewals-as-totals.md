# Policy years were refused as the totals of their renewals

- **Found by:** an independent tester (a model), on the fixes to reading input: `csv_renewals_refused_as_totals`.
- **Symptom:** First years, with an empty `previous_premium`, were called totals of the second years' rows.
- **Cause:** Each year's exposure adds up to 1, which counted as a match for every policy.
- **Fix:** The comparison by key needs groups with different sums. Adjacent groups that split one constant unequally
  count as one. Equal halves in adjacent rows are still refused.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_csv_totals.py::test_policy_years_with_split_renewals_are_not_totals`.
