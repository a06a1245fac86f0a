# Policy years were refused as the totals of their renewals

- **Found by:** an independent tester (a model), on the fixes to reading input: `csv_renewals_refused_as_totals`.
- **Symptom:** First years, with an empty `previous_premium`, were called totals of the second years' rows.
- **Cause:** Each year's exposure adds up to 1, which counted as a match for every policy.
- **Fix:** The comparison by key ignores a lone constant column. Adjacent groups that split one constant unequally
  count as one. Equal halves in adjacent rows are still refused.
- **Tried:** Ignoring every column with equal sums accepted 13 more of 3,000 tables with real subtotals. This fix
  accepts no additional one.
- **Cost:** Not measured.
- **Test:** `tests/tabular/test_csv_totals.py::test_policy_years_with_split_renewals_are_not_totals`.
