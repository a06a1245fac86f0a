# Totals outside the last row of a CSV file were fitted

- **Found by:** an independent tester (a model), on clients: `csv_totals_outside_last_row_are_fitted`.
- **Symptom:** With a total in the first row, or an unsorted rollup, claims counted two or three times.
- **Cause:** Totals were recognized only by their position.
- **Fix:** The rows with a null or a label such as `Total` in one column are refused if they add up to the other rows,
  or beside a grand total to a multiple of them. That takes an exact sum of ten distinct values, or a match in most
  numeric columns.
- **Cost:** One sum for each pair of such a column and a numeric one; not measured.
- **Test:** `tests/tabular/test_csv_totals.py`.
