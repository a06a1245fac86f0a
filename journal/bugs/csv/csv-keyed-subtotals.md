# Subtotals apart from their groups were fitted

- **Found by:** an independent tester (a model), on the fixes to reading input: `csv_subtotals_accepted`.
- **Symptom:** 100 rows and then 50 subtotals with an empty label became 150 observations.
- **Cause:** Only their overall sum was compared, and in a small file that match may be chance.
- **Fix:** Each such row is also compared with the rows that share its key. The file is refused if all of them match, with
  ten terms in at least two groups. Of 2,000 random tables without totals, it refuses no additional one.
- **Cost:** The check took 9.0 s instead of 4.5 s for 200,000 rows of 34 columns, 20 of them with empty cells.
- **Test:** `tests/tabular/test_csv_totals.py`.
